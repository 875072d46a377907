package mavlink

import (
	"fmt"
	"testing"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/message"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestAFixThatGlitchesOnThePadIsNoSecondDrone(t *testing.T) {
	for link, delays := range map[string][][]int{"sound": {{0}}, "lossy": {{0}, {0}, {}}, "repeating": {{0, 1}}, "reordering": {{0}, {0}, {2}}} {
		for _, glitches := range []int{1, 4} {
			t.Run(fmt.Sprint(link, glitches), func(t *testing.T) {
				simulate(t, func(r *rig) {
					r.delays = func() []int { return delays[r.steps%len(delays)] }
					r.run(Bridge{})
					r.stay(5)
					r.armed = true
					for i := range 2 * glitches {
						r.northM = float64(300 * (1 - i%2))
						r.stay(1)
					}
					r.stay(1)
					r.armed = false
					r.stay(30)
					require.Zero(r, r.declarations)
					require.Equal(r, client.StatusParked, r.last().Status)
					require.WithinDuration(r, time.Now(), r.last().Time, 2*time.Second)
				})
			})
		}
	}
}

func TestANearSpareNeverPassesForTheDroneInTheAir(t *testing.T) {
	for _, awayM := range []float64{-3, -10, -120} {
		for _, laterMS := range []int{-4000, -1500, -500, -200, 0, 200, 500, 1500, 4000} {
			later := time.Duration(laterMS) * time.Millisecond
			for _, number := range []byte{0, 70, 140, 210} {
				for _, onThePad := range []bool{true, false} {
					t.Run(fmt.Sprint(awayM, later, number, onThePad), func(t *testing.T) {
						simulate(t, func(r *rig) {
							r.sequence = number
							r.run(Bridge{})
							r.stay(2)
							if !onThePad {
								r.takeOff()
							}
							r.Cleanup(r.spareAt(awayM, r.booted.Add(later)))
							r.takeOff()
							for _, at := range r.reports {
								require.False(r, at.Status == client.StatusAirborne && distanceM(at.Point, north(0)) > 1, "at %v", at.Time)
							}
							r.reports = nil // Their dates may be off by clockJitter.
						})
					})
				}
			}
		}
	}
}

func TestASpareWithAHotStartDoesNotSilenceTheDroneInTheAir(t *testing.T) {
	for _, outS := range []int{0, 4, 12, 40} {
		for _, upS := range []int{1, 4, 5, 7} {
			t.Run(fmt.Sprint(outS, " ", upS), func(t *testing.T) {
				simulate(t, func(r *rig) {
					r.run(Bridge{})
					r.takeOff()
					r.move(outS, 10, 0)
					r.Cleanup(r.spareAt(-20, time.Now().Add(-time.Duration(upS)*time.Second)))
					r.move(30, 10, 0)
					require.WithinDuration(r, time.Now(), r.last().Time, 2*time.Second)
					require.Equal(r, client.StatusAirborne, r.last().Status)
					require.Zero(r, r.declarations)
				})
			})
		}
	}
}

// loseAndSwap leaves the drone hovering unheard. From then on the rig is a spare that has just booted on the first pad.
func (r *rig) loseAndSwap(outS int) {
	r.takeOff()
	r.move(outS, 10, 0)
	r.sleep(10 * time.Second)
	r.truth, r.armed, r.booted = truth{}, false, time.Now()
}

func TestADroneThatBootsAfterAnotherIsLostLeavesItDeclared(t *testing.T) {
	for _, outS := range []int{0, 17, 300} {
		simulate(t, func(r *rig) {
			r.run(Bridge{})
			r.loseAndSwap(outS)
			r.stay(60)
			require.True(r, r.last().Time.Before(r.booted))
			require.Contains(r, r.news, string(replaced))
			r.trip(35, 0)
			require.Equal(r, client.StateNonconforming, r.flight.State)
		})
	}
}

func TestADroneWithANewBatteryIsReportedAfterAnUnheardLanding(t *testing.T) {
	for _, unheardS := range []int{0, 100} {
		for _, takeOff := range []string{"heard", "unheard", "undetected"} {
			t.Run(fmt.Sprint(unheardS, " ", takeOff), func(t *testing.T) {
				simulate(t, func(r *rig) {
					r.run(Bridge{})
					r.takeOff()
					r.alter = losing[message.Message]
					r.move(unheardS, 10, 0)
					r.land()
					r.stay(10)
					r.booted, r.sequence = time.Now(), 0
					r.mend()
					r.stay(6)
					switch takeOff {
					case "unheard":
						r.alter = losing[message.Message]
					case "undetected":
						r.alter = changing(func(m *common.MessageExtendedSysState) { m.LandedState = common.MAV_LANDED_STATE_ON_GROUND })
					}
					r.takeOff()
					if takeOff == "unheard" {
						r.mend()
						r.stay(2)
					}
					require.WithinDuration(r, time.Now(), r.last().Time, 2*time.Second)
					require.Equal(r, client.StatusAirborne, r.last().Status)
					r.move(60, 10, 0)
					r.land()
					r.stay(5)
					require.Equal(r, client.StatusParked, r.last().Status)
				})
			})
		}
	}
}

func TestATwinInTheAirIsNotReportedWhileBothAreHeard(t *testing.T) {
	for _, awayM := range []float64{-30, -120, -600, -3000} {
		for _, laterMS := range []int{-4000, -1500, -500, -200, 0, 200, 500, 1500, 4000} {
			for _, number := range []byte{0, 70, 140, 210} {
				for _, speedMS := range []float64{0, 15} {
					t.Run(fmt.Sprint(awayM, laterMS, number, speedMS), func(t *testing.T) {
						simulate(t, func(r *rig) {
							r.run(Bridge{})
							r.takeOff()
							twin := r.twinAt(awayM)
							twin.booted, twin.sequence = r.booted.Add(time.Duration(laterMS)*time.Millisecond), r.sequence+number
							switchOff := r.alsoHear(twin, -speedMS)
							r.move(2, speedMS, 0)
							if -awayM < samePlaceM && speedMS > 0 { // Its first positions may come before its voice shows.
								r.reports = r.reports[:1]
							}
							r.move(38, speedMS, 0)
							require.True(r, r.declarations > 0 || time.Since(r.last().Time) < declareAfter, "the drone is neither reported nor declared")
							switchOff()
							r.move(15, speedMS, 0)
							for _, at := range r.reports {
								require.GreaterOrEqual(r, at.Point[1], north(-1)[1], "at %v", at.Time)
							}
							require.WithinDuration(r, time.Now(), r.last().Time, 2*time.Second)
							r.reports = nil // Their dates may be off by clockJitter.
						})
					})
				}
			}
		}
	}
}

func TestADroneThatHoldsWithANewBatteryAndNoLandedStateIsReported(t *testing.T) {
	simulate(t, func(r *rig) {
		r.alter = losing[*common.MessageExtendedSysState]
		r.run(Bridge{})
		r.loseAndSwap(17)
		r.truth, r.armed = truth{northM: 900, upM: 40}, true
		r.stay(18)
		require.WithinDuration(r, time.Now(), r.last().Time, 2*time.Second)
	})
}

func TestAGlitchOnTwoMergedLinksIsNoTwin(t *testing.T) {
	simulate(t, func(r *rig) {
		r.run(Bridge{})
		r.takeOff()
		r.move(35, 10, 0)
		r.delays = func() []int {
			r.sequence += 170 // The links number their frames apart.
			return []int{0, 2}
		}
		r.stay(2)
		r.northM += 40
		r.stay(1)
		r.northM -= 40
		r.stay(2)
		r.mend()
		r.land()
		r.stay(20)
		require.Equal(r, 1, r.landings())
	})
}

func TestAFixThatShiftsInFlightAfterADropoutIsNoTwin(t *testing.T) {
	simulate(t, func(r *rig) {
		r.run(Bridge{})
		r.takeOff()
		r.move(33, 10, 0)
		r.sequence += 175 // Those frames are lost.
		r.stay(2)
		r.northM += 25
		r.land()
		r.stay(20)
		require.Zero(r, r.declarations)
		require.Equal(r, 1, r.landings())
	})
}

// twinAt is a drone that booted with the rig's, and is in the air.
func (r *rig) twinAt(northM float64) *rig {
	return &rig{truth: truth{northM: northM, upM: 30}, armed: true, booted: r.booted}
}

// loseBesideATwin has a twin fly near the drone, which then hovers unheard. From then on the rig is the twin.
func (r *rig) loseBesideATwin() {
	r.takeOff()
	switchOff := r.alsoHear(r.twinAt(-120), 0)
	r.stay(10)
	switchOff()
	r.northM = -120
}

func TestASpareThatStaysOnItsPadIsNeverReportedAsALostDrone(t *testing.T) {
	for name, onThePad := range map[string]func(*rig){
		"heard before its first heartbeat": func(r *rig) {
			r.alter = func(m message.Message) bool {
				return losing[*common.MessageHeartbeat](m) && losing[*common.MessageExtendedSysState](m)
			}
			r.stay(1)
			r.mend()
		},
		"armed before it gives its landed state": func(r *rig) {
			r.armed, r.alter = true, losing[*common.MessageExtendedSysState]
			r.stay(8)
			r.armed = false
			r.mend()
		},
		"heard between words of the lost drone": func(r *rig) {
			r.stay(6)
			r.alter = func(m message.Message) bool {
				changing(func(m *common.MessageHeartbeat) { m.BaseMode = common.MAV_MODE_FLAG_SAFETY_ARMED })(m)
				return changing(func(m *common.MessageExtendedSysState) { m.LandedState = common.MAV_LANDED_STATE_IN_AIR })(m)
			}
			r.stay(1)
			r.mend()
		},
		"armed with an unsteady height": func(r *rig) {
			r.stay(2)
			r.armed, r.alter = true, changing(func(m *common.MessageGlobalPositionInt) { m.Vz = 60 })
			r.stay(2)
			r.armed = false
			r.mend()
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(r *rig) {
				r.run(Bridge{})
				r.loseAndSwap(17)
				onThePad(r)
				r.stay(20)
				require.True(r, r.last().Time.Before(r.booted))
			})
		})
	}
}
