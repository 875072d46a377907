package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
)

// outage stops every provider that is named, and starts it again. It returns before any reading has been sent.
func (w world) outage(d time.Duration, providers ...string) {
	for _, id := range providers {
		w.Node(id + "-1").Kill()
	}
	w.wait(d)
	for _, id := range providers {
		w.Node(id + "-1").Restart(w)
	}
}

var threeProviders = []string{"alpha", "bravo", "charlie"}

// amendAt has three providers sign a change of the charter, and sends it as an administrator would.
func (w world) amendAt(n *node, edit func(*charter.Charter)) {
	w.Helper()
	next := n.Index.Charter().Propose()
	edit(next.Charter)
	for _, id := range threeProviders {
		next.Sign(id, providertest.Key(id))
	}
	require.NoError(w, errorOf(n.Amend(w.ctx(), admin, next, n.Index.Charter().Version)))
}

func TestAnEndThatIsSentAsThePoolResumesIsDatedThen(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.launch(a, w.plan(0, time.Hour, 0.01))
		w.outage(20*time.Second, threeProviders...)
		sent := time.Now().UnixMicro()
		f, err := a.End(w.ctx(), operator, "f", "")
		require.NoError(t, err)
		require.GreaterOrEqual(t, f.Entry.StateSince, sent)
		require.GreaterOrEqual(t, a.Index.Now(), sent)
	})
}

func TestAHazardThatIsDeclaredAsThePoolResumesLasts(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.launch(a, w.plan(0, time.Hour, 0.01))
		w.outage(11*time.Minute, threeProviders...)
		_, err := a.Declare(w.ctx(), operator, "f", index.Contingent, nil)
		require.NoError(t, err)
		w.wait(time.Minute)
		w.refused(409, w.Node("bravo-1"), operator, "rival", w.here(0.015))
	})
}

func TestFreeingSkyAsThePoolResumesSparesWhatBeganMeanwhile(t *testing.T) {
	inPool(t, options{Providers: 4}, func(w world) {
		a := w.Node("alpha-1")
		f := w.file(w.Node("delta-1"), operator, "f", &provider.Request{Plan: w.plan(25*time.Second, time.Hour, 0.01)})
		w.amendAt(a, func(c *charter.Charter) { c.Providers = c.Providers[:3] })
		w.outage(35*time.Second, threeProviders...)
		w.amendAt(a, func(c *charter.Charter) { c.Freed = []string{"delta"} })
		require.NotNil(t, a.Index.Get(f.Entry.ID))
	})
}

func TestACredentialThatExpiredDuringAnOutageNeverWorksAfterIt(t *testing.T) {
	for _, offset := range []time.Duration{0, -26 * time.Second, -time.Hour} {
		inPool(t, options{}, func(w world) {
			a := w.Node("alpha-1")
			issued, err := a.Issue(w.ctx(), admin, access.Credential{Operator: "acme", Expires: time.Now().Add(6 * time.Second)})
			require.NoError(t, err)
			a.SetClock(offset)
			w.outage(26*time.Second, threeProviders...)
			for range 30 {
				require.Error(t, errorOf(a.Authenticate(w.ctx(), issued.Token)))
				w.wait(100 * time.Millisecond)
			}
			w.fails(401, errorOf(a.Authenticate(w.ctx(), issued.Token)))
		})
	}
}

// Pool time trails by the outage, since nothing tells which clocks are the wrong ones.
func TestNobodyIsClearedOntoAnOverdueDroneWhilePoolTimeTrails(t *testing.T) {
	for name, c := range map[string]struct{ slow, rivals []string }{
		"one slow clock":  {[]string{"charlie"}, []string{"bravo", "charlie"}},
		"two slow clocks": {[]string{"alpha", "charlie"}, []string{"bravo"}},
	} {
		t.Run(name, func(t *testing.T) {
			inPool(t, options{Providers: 5}, func(w world) {
				a := w.Node("alpha-1")
				w.Node("delta-1").Kill()
				w.Node("echo-1").Kill()
				w.launch(a, w.plan(0, 40*time.Second, 0.01))
				w.wait(time.Second)
				w.report(a, at(0.01))
				for _, id := range c.slow {
					w.Node(id + "-1").SetClock(-time.Minute)
				}
				w.outage(time.Minute, threeProviders...)
				w.wait(5 * time.Second)
				require.Less(t, a.Index.Now(), w.start.Add(10*time.Second).UnixMicro())
				for _, id := range c.rivals {
					rival := w.Node(id + "-1")
					_, _, err := rival.File(w.ctx(), operator, "onto", w.here(0.01))
					require.Error(t, err, id)
					w.file(rival, operator, "elsewhere", w.here(0.01*float64(len(id))))
				}
			})
		})
	}
}

func TestTimeCanBeSetBackAtANodeThatHasJustStarted(t *testing.T) {
	inPool(t, options{}, func(w world) {
		setClocks := func(offset time.Duration) {
			for _, id := range threeProviders {
				w.Node(id + "-1").SetClock(offset)
			}
			w.wait(time.Second)
		}
		setClocks(time.Hour)
		setClocks(0)
		w.outage(time.Second, threeProviders...)
		w.wait(5 * time.Second)
		a := w.Node("alpha-1")
		w.amendAt(a, func(c *charter.Charter) { c.TimeSetBackTo = time.Now().UTC() })
		w.wait(5 * time.Second)
		w.file(a, operator, "f", w.here(0.01))
	})
}

func TestANodeThatHasJustStartedSendsWritersToASibling(t *testing.T) {
	inPool(t, options{Nodes: 3}, func(w world) {
		w.wait(time.Second)
		n := w.Node("alpha-2")
		n.Kill()
		n.Restart(w)
		began := time.Now()
		w.refused(503, n, operator, "f", w.here(0.01))
		w.file(w.Node("alpha-1"), operator, "f", w.here(0.01))
		require.Less(t, time.Since(began), 100*time.Millisecond)
		w.wait(3 * time.Second)
		w.file(n, operator, "g", w.here(0.02))
	})
}

func TestAHandoffShowsAsOverdueWhilePoolTimeStandsStill(t *testing.T) {
	inPool(t, options{Providers: 5}, func(w world) {
		a := w.Node("alpha-1")
		w.wait(time.Second)
		for _, id := range []string{"charlie", "delta", "echo"} {
			w.Node(id + "-1").SetClock(-time.Hour)
		}
		w.Node("bravo-1").Kill()
		w.launch(a, w.plan(0, 20*time.Second, inAlpha, inBravo))
		w.until(35 * time.Second)
		require.Equal(t, "bravo", w.read(a, "f").HandoffOverdue)
	})
}

func TestCustodyFollowsTheLegsAgainOnceTimeIsSetBack(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.launch(a, w.plan(0, time.Minute, inAlpha, inBravo, inCharlie, inCharlie))
		for _, offset := range []time.Duration{150 * time.Second, 0} {
			for _, id := range threeProviders {
				w.Node(id + "-1").SetClock(offset)
			}
			w.outage(time.Second, threeProviders...)
			w.wait(5 * time.Second)
			require.Equal(w, "charlie", w.read(a, "f").Entry.Custodian)
		}
		w.amendAt(a, func(c *charter.Charter) { c.TimeSetBackTo = time.Now().UTC() })
		for i, due := range threeProviders {
			w.until(time.Duration(i)*time.Minute + 30*time.Second)
			require.Equal(w, due, w.read(a, "f").Entry.Custodian)
		}
	})
}

// The false present falls in the last leg, which is the owner's too. So the flight does not change, and nothing wakes a tracker.
func TestCustodyPassesOnALegThatFastClocksHadSkipped(t *testing.T) {
	inPool(t, options{Providers: 5}, func(w world) {
		a := w.Node("alpha-1")
		w.launch(a, w.plan(0, time.Minute, inAlpha, inBravo, inAlpha, inAlpha))
		for _, offset := range []time.Duration{150 * time.Second, 0} {
			for _, id := range fiveProviders[2:] {
				w.Node(id + "-1").SetClock(offset)
			}
			w.outage(time.Second, fiveProviders[2:]...)
			w.wait(10 * time.Second)
		}
		w.until(90 * time.Second)
		require.Equal(w, "bravo", w.read(a, "f").Entry.Custodian)
	})
}

// To the pool, either looks like the other.
func TestATrueReportIsTakenWhileTwoClocksOfThreeAreWrong(t *testing.T) {
	for _, offset := range []time.Duration{10 * time.Minute, -10 * time.Minute} {
		inPool(t, options{Providers: 5}, func(w world) {
			a := w.Node("alpha-1")
			w.launch(a, w.plan(0, time.Hour, 0.01))
			for _, id := range fiveProviders[3:] {
				w.Node(id + "-1").Kill()
			}
			w.Node("bravo-1").SetClock(offset)
			w.Node("charlie-1").SetClock(offset)
			w.outage(10*time.Minute, threeProviders...)
			w.wait(10 * time.Second)
			now := at(0.01)
			now.Time = time.Now().UnixMicro()
			require.True(w, w.report(a, now).Conforming)
		})
	}
}
