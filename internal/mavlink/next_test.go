package mavlink

import (
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/message"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
)

// expire flies a plan to its far pad, and lets it run out there.
func (r *rig) expire() {
	r.flight.Volumes = []client.Volume{over(0, 0, 80), over(100, 0, 90)}
	r.run(Bridge{})
	r.trip(10, 0)
	r.stay(int(time.Until(endOf(r.flight.Volumes)).Seconds()))
	r.flight.State, r.texts = client.StateEnded, nil
	r.stay(10)
}

func TestThePilotIsToldThatAPlanHasRunOutBeforeTakingOff(t *testing.T) {
	simulate(t, func(r *rig) {
		r.expire()
		require.Equal(r, []string{"Airpact: flight ended"}, r.texts)
		r.armed = true
		r.stay(3)
		require.Contains(r, r.texts, "Airpact: flight has ended, no clearance")
	})
}

// reportsAsWell has another flight report a second behind, from where the drone was and then somewhat off.
func (r *rig) reportsAsWell(off func(truth) truth) {
	sea, _ := new(heights.Site).Level(client.AboveSeaLevel, &geo.Volume{Center: lngLat(north(100)), RadiusM: 1})
	r.others = map[string]func() client.Position{"other": func() client.Position {
		date := time.Now().Truncate(step).Add(-time.Second)
		at := off(r.history[date.UnixMilli()])
		return client.Position{Point: north(at.northM), AltitudeM: sea.LowM + padM + at.upM, Time: date}
	}}
}

func TestADroneIsLeftToItsNextFlightOnlyIfThatReportsIt(t *testing.T) {
	for name, off := range map[string]func(truth) truth{
		"its next flight":       func(at truth) truth { return at },
		"one beside it":         func(at truth) truth { return truth{at.northM + 2, at.upM} },
		"one overhead":          func(at truth) truth { return truth{at.northM, at.upM + 80} },
		"one that stays behind": func(at truth) truth { return truth{northM: at.northM} },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(r *rig) {
				r.expire()
				r.reportsAsWell(off)
				r.texts = nil
				r.takeOff()
				r.stay(5)
				isNext := name == "its next flight"
				require.Equal(r, isNext, r.last().Status == client.StatusGround)
				require.Equal(r, isNext, len(r.texts) == 0, r.texts)
				require.Equal(r, isNext, r.finished)
				require.Zero(r, r.ends, "an end would withdraw what the operator has declared")
			})
		})
	}
}

func TestANextFlightThatLeavesAsThePlanEndsGetsNoHazard(t *testing.T) {
	simulate(t, func(r *rig) {
		r.flight.Volumes = []client.Volume{over(0, 0, 80), over(100, 0, 90)}
		r.run(Bridge{})
		r.trip(10, 0)
		r.stay(int(time.Until(endOf(r.flight.Volumes)).Seconds()) - 3)
		r.reportsAsWell(func(at truth) truth { return at })
		r.takeOff()
		require.Equal(r, client.StatusGround, r.last().Status)
	})
}

func TestFlightsThatHaveThePadLaterAreNotRead(t *testing.T) {
	simulate(t, func(r *rig) {
		r.expire()
		r.reportsAsWell(func(at truth) truth { return at })
		read := 0
		r.othersStart, r.others["later"] = map[string]int{"later": 600}, func() client.Position {
			read++
			return client.Position{}
		}
		r.takeOff()
		require.Zero(r, read)
		require.Equal(r, client.StatusGround, r.last().Status)
	})
}

func TestASparesNextFlightDoesNotEndALostDronesFlight(t *testing.T) {
	for _, state := range []string{client.StateContingent, client.StateCancelled} {
		simulate(t, func(r *rig) {
			r.flight.Volumes = []client.Volume{over(0, 0, 30), over(170, 0, 40)}
			r.run(Bridge{})
			r.loseAndSwap(17)
			r.flight.State, r.northM = state, 100
			r.reportsAsWell(func(at truth) truth { return at })
			r.takeOff()
			r.move(5, 0, 3)
			require.Zero(r, r.ends)
		})
	}
}

func TestADroneThatWaitsArmedAfterItsPlanRaisesNoHazard(t *testing.T) {
	simulate(t, func(r *rig) {
		r.expire()
		r.armed, r.reports = true, nil
		r.alter = changing(func(m *common.MessageGlobalPositionInt) { m.Vz = 100 })
		r.stay(5)
		for _, at := range r.reports {
			require.Equal(r, client.StatusGround, at.Status)
		}
	})
}

func TestADroneThatIsInTheAirAsItsPlanEndsIsStillReported(t *testing.T) {
	simulate(t, func(r *rig) {
		r.flight.Volumes, r.northM = []client.Volume{over(100, 0, 20)}, 100
		r.run(Bridge{})
		r.reportsAsWell(func(at truth) truth { return at })
		r.takeOff()
		r.move(20, 0, 2)
		require.WithinDuration(r, time.Now(), r.last().Time, 2*time.Second)
		require.Zero(r, r.declarations)
	})
}

func TestANextFlightWhoseFirstReportComesATickLateGetsNoHazard(t *testing.T) {
	simulate(t, func(r *rig) {
		r.expire()
		r.armed, r.reports = true, nil
		r.move(2, 0, 3)
		r.reportsAsWell(func(at truth) truth { return at })
		r.move(10, 0, 3)
		for _, at := range r.reports {
			require.Equal(r, client.StatusGround, at.Status)
		}
	})
}

func TestThePilotIsNotWarnedAsTheCommandLeavesForTheNextFlight(t *testing.T) {
	simulate(t, func(r *rig) {
		r.expire()
		r.reportsAsWell(func(at truth) truth { return at })
		r.texts = nil
		r.stay(4)
		r.armed = true
		for !slices.Contains(r.news, "the drone has gone on to flight other") {
			r.move(1, 0, 3)
		}
		r.others = nil // As when the last search is cancelled.
		r.move(3, 0, 3)
		require.Empty(r, r.texts)
	})
}

func TestALiftOffIsReportedOnceTheRadioIsLost(t *testing.T) {
	for name, story := range map[string]func(*rig){
		"its next flight's command has died": func(r *rig) {
			r.reportsAsWell(func(at truth) truth { return at })
			parked := r.others["other"]()
			parked.Status = client.StatusGround
			r.others["other"] = func() client.Position { return parked }
		},
		"it has yet to say that it flies": func(r *rig) {
			r.alter = changing(func(m *common.MessageExtendedSysState) { m.LandedState = common.MAV_LANDED_STATE_ON_GROUND })
		},
		"no word of its arming gets through": func(r *rig) {
			r.alter = losingWords
			r.stay(2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(r *rig) {
				r.expire()
				r.armed = true
				story(r)
				r.move(1, 0, 2)
				r.sleep(3 * time.Second)
				require.Equal(r, client.StatusAirborne, r.last().Status)
			})
		})
	}
}

func TestALiftOffOnASlowLinkIsReportedBeforeItIsTooOld(t *testing.T) {
	simulate(t, func(r *rig) {
		r.expire()
		r.delays = func() []int { return []int{17} }
		r.stay(15)
		r.armed = true
		r.move(1, 0, 2)
		r.alter = losing[message.Message]
		r.stay(12)
		require.Equal(r, client.StatusAirborne, r.last().Status)
	})
}

func TestAClimbIsReportedThoughNoWordOfItGetsThrough(t *testing.T) {
	for _, seconds := range []int{1, 20} {
		simulate(t, func(r *rig) {
			r.expire()
			r.armed, r.alter = true, losingWords
			r.move(seconds, 0, 3)
			if seconds == 1 {
				r.sleep(4 * time.Second)
			}
			require.Equal(r, client.StatusAirborne, r.last().Status)
		})
	}
}

func TestANewBatteryAfterThePlanRaisesNoHazard(t *testing.T) {
	simulate(t, func(r *rig) {
		r.expire()
		r.sleep(time.Minute)
		r.booted, r.reports, r.texts = time.Now(), nil, nil
		r.stay(10)
		require.Empty(r, r.texts)
		for _, at := range r.reports {
			require.Equal(r, client.StatusGround, at.Status)
		}
	})
}
