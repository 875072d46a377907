package provider_test

// Of three providers that are back from an outage, two have wrong clocks. Two fast
// ones give the same log as one slow one, so no answer may rest on the present alone.

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/rules/index"
)

// withTwoWrongClocks runs before, then has a minute's outage from which alpha and bravo return with wrong clocks, and charlie with a right one.
func withTwoWrongClocks(t *testing.T, offset time.Duration, before, after func(world)) {
	inPool(t, options{Providers: 5}, func(w world) {
		w.Node("delta-1").Kill()
		w.Node("echo-1").Kill()
		before(w)
		for _, id := range threeProviders {
			w.Node(id + "-1").Kill()
		}
		w.wait(time.Minute)
		w.Node("alpha-1").SetClock(offset)
		w.Node("bravo-1").SetClock(offset)
		for _, id := range threeProviders {
			w.Node(id + "-1").Restart(w)
		}
		w.wait(5 * time.Second)
		after(w)
	})
}

func launchAtAlpha(w world) {
	a := w.Node("alpha-1")
	w.launch(a, w.plan(0, 30*time.Minute, 0.01))
	w.report(a, at(0.01))
}

func TestAFastProviderTakesATrueReportAndItsPlaceBlocks(t *testing.T) {
	withTwoWrongClocks(t, time.Hour, launchAtAlpha, func(w world) {
		w.report(w.Node("alpha-1"), at(0.03))
		w.refused(409, w.Node("charlie-1"), operator, "onto", w.here(0.03))
	})
}

func TestTwoClocksThatComeBackFastMakeNoPunctualDroneOverdue(t *testing.T) {
	withTwoWrongClocks(t, time.Hour, launchAtAlpha, func(w world) {
		a := w.Node("alpha-1")
		require.Equal(w, index.Activated, w.read(a, "f").Entry.State)
		w.report(a, at(0.03))
		w.wait(20 * time.Second) // It could fly back by then.
		require.Equal(w, index.Activated, w.report(a, at(0.01)).Entry.State, "it recovers")
		w.wait(2 * time.Minute)
		require.NotEqual(w, index.Activated, w.read(a, "f").Entry.State, "silence still counts")
	})
}

func TestAHazardCoversTheTrueTimeWhileThePresentIsAhead(t *testing.T) {
	for name, raise := range map[string]func(w world, a *node){
		"before the outage": nil,
		"after it": func(w world, a *node) {
			require.NoError(w, errorOf(a.Declare(w.ctx(), operator, "f", index.Contingent, nil)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			withTwoWrongClocks(t, time.Hour, func(w world) {
				launchAtAlpha(w)
				if raise == nil {
					w.report(w.Node("alpha-1"), at(0.0125))
				}
			}, func(w world) {
				if raise != nil {
					raise(w, w.Node("alpha-1"))
				}
				w.wait(2 * time.Minute)
				w.refused(409, w.Node("charlie-1"), operator, "beside", w.here(0.02))
			})
		})
	}
}

func TestTwoWrongClocksNeitherEndACredentialNorLetOneOutliveItsExpiry(t *testing.T) {
	for name, c := range map[string]struct{ offset, life time.Duration }{
		"fast": {time.Hour, 30 * time.Minute}, "stood still": {-time.Minute, 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			tokens := map[string]string{}
			withTwoWrongClocks(t, c.offset, func(w world) {
				for _, id := range threeProviders {
					issued, err := w.Node(id+"-1").Issue(w.ctx(), admin, access.Credential{Operator: "acme", Expires: time.Now().Add(c.life)})
					require.NoError(w, err)
					tokens[id] = issued.Token
				}
			}, func(w world) {
				for id, token := range tokens {
					w.fails(503, errorOf(w.Node(id+"-1").Authenticate(w.ctx(), token)))
				}
				w.Node("alpha-1").SetClock(0)
				w.Node("bravo-1").SetClock(0)
				w.wait(5 * time.Second)
				for id, token := range tokens {
					if _, err := w.Node(id+"-1").Authenticate(w.ctx(), token); c.offset > 0 {
						require.NoError(w, err)
					} else {
						w.fails(401, err)
					}
				}
			})
		})
	}
}

func TestOneClockThatJumpsShutsOutNoRivalsOperator(t *testing.T) {
	inPool(t, options{Providers: 5}, func(w world) {
		b := w.Node("bravo-1")
		issued, err := b.Issue(w.ctx(), admin, access.Credential{Operator: "acme", Expires: time.Now().Add(24 * time.Hour)})
		require.NoError(w, err)
		w.wait(time.Second)
		w.Node("delta-1").Kill()
		w.Node("echo-1").Kill()
		w.Node("charlie-1").SetClock(48 * time.Hour)
		w.wait(10 * time.Second)
		launchAtAlpha(w)
		acme, err := b.Authenticate(w.ctx(), issued.Token)
		require.NoError(w, err)
		w.file(b, acme, "later", &provider.Request{Plan: w.plan(3*time.Hour, time.Minute, 0.01)})
	})
}
