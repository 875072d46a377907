package simulation

// These tests are of the notices that seats give in pool version 4, on which release 89deb96 relies.

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
	"github.com/airpact/airpact/internal/rules/charter"
)

func inVersion4(s shape) shape {
	s.version = 4
	return s
}

// watchNotices returns the last notice of each party that each node has shown to a recovery.
func (w *world) watchNotices() map[[2]string]uint64 {
	shown := map[[2]string]uint64{}
	for _, n := range w.all {
		n.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
			for _, notice := range env.Status.GetNotices() {
				shown[[2]string{n.name, notice.Party}] = notice.Notice
			}
			return env
		}
	}
	return shown
}

func TestARecoveryIsShownANoticeUntilThePoolCertifiesAgain(t *testing.T) {
	w := newPatientPool(t, 1, inVersion4(fifteen))
	powerOff(w.pick("d e"))
	w.requireProgress(10*time.Second, w.running())
	for _, stands := range []bool{true, false} {
		shown := w.watchNotices()
		w.cutPower()
		start(allBut(w.all, w.byName["c0"]))
		w.requireNoService(4 * time.Second)
		for _, mirror := range []string{"c1", "c2"} {
			notice := shown[[2]string{mirror, "c"}]
			require.NotZero(t, notice)
			require.Equal(t, stands, notice%2 == 0)
		}
		w.startAll()
		w.requireWhole()
	}
}

func TestTrustDiskEndsAWaitForANotice(t *testing.T) {
	w := newPatientPool(t, 1, inVersion4(fifteen))
	seat := w.byName["c0"]
	powerOff(w.pick("c2 d e"))
	require.False(t, w.serves(seat))
	require.Contains(t, seat.status().Waiting, "a fourth provider or c2")
	seat.crash(false)
	seat.trustDisk = true
	seat.start()
	w.requireProgress(10*time.Second, w.running())
}

// A node that has missed the gate would take an ended notice to mean that a fourth seat holds every entry.
func TestABareMajorityThatPassesTheGateNeedsNoNoticeAndEndsNone(t *testing.T) {
	w := newPatientPool(t, 1, inVersion4(fifteen))
	powerOff(w.pick("d e"))
	w.requireProgress(10*time.Second, w.running())
	for _, n := range w.running() {
		n.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
			require.Zero(t, env.Status.GetNotice()%2, "%s has ended its notice", n.name)
			return env
		}
	}
	w.amend(w.leader(), func(c *charter.Charter) { c.SetInForce(5) })
	w.requireProgress(10*time.Second, w.running())
	require.EqualValues(t, 5, w.newest.InForce())
	w.startAll()
	w.requireWhole()
	powerOff(w.pick("c2 d e"))
	w.requireProgress(10*time.Second, w.running())
}

// c0 has one mirror and two rivals, so it cannot give notice until a keeper is back, and needs none with a fourth seat.
func TestAPoolThatWaitsForANoticeResumesByItself(t *testing.T) {
	t.Parallel()
	for name, back := range map[string]string{"its mirror": "c2", "a fourth seat": "d0", "both mirrors of a rival": "d1 d2"} {
		for _, harm := range []string{"crash", "power cut", "wipe"} {
			t.Run(name+" after a "+harm, func(t *testing.T) {
				t.Parallel()
				eachSeed(t, 750, func(t *testing.T, seed uint64) {
					w := newPatientPool(t, seed, inVersion4(fifteen))
					for _, n := range w.pick("c2 d e") {
						n.crash(harm != "crash")
					}
					w.run(time.Second)
					w.requireNoService(2*time.Second + w.upTo(6*time.Second))
					for _, n := range w.pick(back) {
						if harm == "wipe" {
							n.wipe()
						}
						n.start()
					}
					w.requireProgress(10*time.Second, w.running())
					w.startAll()
					w.requireWhole()
				})
			})
		}
	}
}

func TestANoticeOutlastsItsMirrorsAndARestart(t *testing.T) {
	w := newPool(t, 1, inVersion4(fifteen))
	w.stopParty("d")
	w.stopParty("e")
	w.requireProgress(10*time.Second, w.running())
	seat := w.byName["c0"]
	powerOff(w.pick("a2 b2 c2"))
	seat.crash(false)
	seat.start()
	w.requireProgress(10*time.Second, w.running())
}

// It would replace its successor's notice with one that too few nodes can keep.
func TestAFormerSeatThatCatchesUpSlowlyLeavesItsPartysNoticeAlone(t *testing.T) {
	w := newPatientPool(t, 1, inVersion4(fifteen))
	former := w.byName["c0"]
	former.crash(false)
	w.run(5 * time.Second)
	powerOff(w.pick("c2"))
	w.run(time.Second)
	powerOff(w.pick("d e"))
	w.run(time.Second)
	former.taskTakes = 4 * time.Second
	former.start()
	w.run(3 * time.Second)
	former.taskTakes = 0
	w.requireProgress(10*time.Second, w.running())
}

func TestASeatGivesNoticeOnceAMirrorsDiskHangs(t *testing.T) {
	w := newPatientPool(t, 1, inVersion4(fifteen))
	w.byName["c2"].diskUntil = w.now + time.Hour
	w.run(3 * time.Second)
	powerOff(w.pick("d e"))
	w.requireProgress(10*time.Second, w.pick("a b c0 c1"))
}

// Its rivals have acknowledged entries and then lost power, so they may have asked its mirrors before those had its notice.
func TestALateNoticeDoesNotMakeOldAcknowledgementsCount(t *testing.T) {
	w := newPatientPool(t, 1, inVersion4(fifteen))
	leader, rest := w.leader(), w.followers()
	seat, given := rest[0], false
	seat.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		if env.Status != nil {
			env.Status.Notice = 0
		}
		return env
	}
	w.stopParty(rest[2].party)
	w.stopParty(rest[3].party)
	w.run(400 * time.Millisecond)
	f := seat.write()
	w.run(200 * time.Millisecond)
	powerOff([]*node{leader, rest[1]})
	seat.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		given = given || env.Status.GetNoticeGiven()
		return env
	}
	w.run(2 * time.Second)
	require.True(t, given)
	require.Zero(t, f.took)
}

// Two rivals' word would do for a promise, but they may forget their terms, and a recovery would not skip so far.
func TestASeatPromisesOnlyNearATermThatARecoveryWouldHearOf(t *testing.T) {
	w := newPatientPool(t, 1, inVersion4(fifteen))
	voter, granted := w.byName["c0"], false
	seats, term := voter.seats(), voter.status().Term+100*ledger.TermStep
	powerOff(allBut(w.all, voter))
	w.run(2 * time.Second)
	voter.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		granted = granted || slices.ContainsFunc(env.Raft, func(m *wire.Raft) bool { return m.Term == term && !m.Reject })
		return env
	}
	for i, name := range []string{"a0", "b0", "d0"} {
		voter.do(func(c *core.Core) {
			c.Receive(name, w.stamp(&wire.Envelope{Status: &wire.Status{Boot: 1, Term: term - 1}}))
			c.Receive("a0", w.stamp(&wire.Envelope{Raft: []*wire.Raft{{
				Type: int32(raftpb.MsgPreVote), From: seats.OfNode("a0").Member, To: seats.OfNode("c0").Member, Term: term, LogTerm: term - 1, Index: 1 << 20,
			}}}))
		})
		w.run(20 * time.Millisecond)
		require.Equal(t, i == 2, granted, "once %s has reached the term", name)
	}
}

func TestAbsentSeatSchedulesInVersion4(t *testing.T) {
	t.Parallel()
	eachSeed(t, 100, func(t *testing.T, seed uint64) {
		w := newPatientPool(t, seed, inVersion4(fifteen))
		for range 2 {
			w.loseASeatInAPowerCut(2)
			clear(w.cut)
			w.startAll()
			w.requireWhole()
		}
	})
}

func TestSchedulesInVersion4(t *testing.T) {
	t.Parallel()
	eachSeed(t, 50, func(t *testing.T, seed uint64) {
		t.Parallel()
		runScheduleIn(t, 4, seed, false)
	})
}
