package webhooks_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/provider"
)

func TestAReceiverHearsEachStateAndFlagOfItsOperatorsFlightsAlone(t *testing.T) {
	inPool(t, func(w *world) {
		hears := func(want string) {
			w.wait(time.Second)
			w.knows(w.receiver, flights{"f": want})
			require.False(w, w.heardOfAGap())
		}
		w.file(acme, "f", 0)
		hears("accepted")
		w.file(emergency, "e", 0)
		hears("accepted outranked")
		w.cancel(emergency, "e")
		hears("accepted")
		w.ok(w.other.Activate(w.ctx(), acme, "f", ""))
		hears("activated")
		w.cancel(acme, "f")
		hears("cancelled")
	})
}

func TestADeadReceiverDelaysNoOtherAndCatchesUp(t *testing.T) {
	for status, reason := range map[int64]string{500: "answered 500", 400: "answered 400", hangs: "did not answer", 307: "redirects are not followed"} {
		inPool(t, func(w *world) {
			second := w.register("second", acme, w.credential.Token)
			w.status.Store(status)
			w.file(acme, "f", 0)
			w.wait(time.Second)
			w.file(acme, "brief", 1)
			w.wait(time.Second)
			w.cancel(acme, "brief")
			w.file(emergency, "e", 0)
			w.wait(time.Second)
			want := flights{"f": "accepted outranked", "brief": "cancelled"}
			w.knows(second, want)

			w.wait(time.Minute)
			tries, _ := w.since()
			require.InDelta(w, 6, len(tries), 2)
			require.Len(w, slices.Compact(tries), 1, "one message is repeated, and none overtakes it")
			require.Equal(w, 3, w.inspect().Backlog)
			require.Contains(w, w.inspect().LastFailure.Reason, reason)

			w.status.Store(http.StatusOK)
			w.wait(45 * time.Second)
			w.knows(w.receiver, want)
			require.True(w, w.heardOfAGap(), "it never heard that one flight was accepted")
			require.Zero(w, w.inspect().Backlog)
		})
	}
}

func TestASuccessorTellsWhatClosedLongBeforeItTookOver(t *testing.T) {
	inPool(t, func(w *world) {
		w.status.Store(http.StatusBadGateway)
		want := flights{"live": "accepted"}
		w.file(acme, "live", 1)
		for i := range 300 { // over a page of the archive
			w.file(acme, fmt.Sprint(i), 0)
			w.cancel(acme, fmt.Sprint(i))
			want[fmt.Sprint(i)] = "cancelled"
		}
		w.wait(3 * time.Minute)
		w.leader.Kill()
		w.status.Store(http.StatusOK)
		w.Node("alpha-2").BookLog.Lead(true)
		w.wait(2 * time.Second)
		w.knows(w.receiver, want)
		require.True(w, w.heardOfAGap())

		w.Node("alpha-2").Kill()
		w.leader.Restart(w.T)
		w.wait(2 * time.Second)
		_, taken := w.since()
		require.Len(w, taken, 1)
		require.Len(w, taken[0].Flights, 1, "what has been taken is not sent for ever")
	})
}

func TestAFlagDoesNotWaitBehindABacklog(t *testing.T) {
	inPool(t, func(w *world) {
		w.status.Store(http.StatusBadGateway)
		for i := range 200 {
			w.file(acme, fmt.Sprint(i), i)
		}
		w.wait(time.Second)
		w.file(emergency, "e", 199)
		w.wait(time.Second)
		w.status.Store(http.StatusOK)
		w.wait(5 * time.Second)
		_, taken := w.since()
		require.Equal(w, "199", taken[1].Flights[0].ID)
		w.knows(w.receiver, w.truth())
	})
}

func TestAReceiverHearsWhatThePoolUndoes(t *testing.T) {
	inPool(t, func(w *world) {
		w.file(acme, "old", 0)
		w.Weaken()
		w.file(acme, "new", 1)
		w.cancel(acme, "old")
		w.wait(time.Second)
		w.knows(w.receiver, flights{"old": "cancelled", "new": "accepted"})
		w.Undo()
		w.wait(5 * time.Second)
		w.knows(w.receiver, flights{"old": "accepted undone", "new": "cancelled undone"})
		require.True(w, w.heardOfAGap())
	})
}

func TestAChangeIsNotLostWhenTheIndexIsRebuilt(t *testing.T) {
	inPool(t, func(w *world) {
		w.file(acme, "f", 0)
		w.Weaken()
		w.Undo()
		w.wait(5 * time.Second)
		w.knows(w.receiver, flights{"f": "accepted"})
		require.True(w, w.heardOfAGap())
	})
}

func TestAReceiverHearsOfAnUndoneFilingThatWasNeverAnswered(t *testing.T) {
	inPool(t, func(w *world) {
		w.Weaken()
		// The request saves its draft, and ends before it can record an answer. Its commit falls between
		// two turns of the webhook, which might otherwise make that record first.
		w.other.BookLog.SlowCommands(1050 * time.Millisecond)
		ctx, cancel := context.WithTimeout(w.ctx(), 1500*time.Millisecond)
		defer cancel()
		_, _, err := w.other.File(ctx, acme, "f", w.request(0, 0))
		require.Error(w, err)
		w.wait(3 * time.Second)
		w.knows(w.receiver, flights{"f": "accepted"})
		w.Undo()
		w.wait(5 * time.Second)
		w.knows(w.receiver, flights{"f": "cancelled undone"})
	})
}

func (w *world) suspend(suspended bool) {
	w.ok(w.other.SetOperator(w.ctx(), owner, "acme", client.OperatorSettings{Suspended: suspended}))
}

func TestNotEvenARetryFollowsTheEndOfAWebhook(t *testing.T) {
	for why, c := range map[string]struct{ end, resume func(*world) }{
		"revoked":   {end: func(w *world) { w.ok(nil, w.other.Revoke(w.ctx(), owner, w.credential.ID)) }},
		"suspended": {func(w *world) { w.suspend(true) }, func(w *world) { w.suspend(false) }},
		"this host": {func(w *world) { w.allow("w.test:8443") }, func(w *world) { w.allow("W.test:443") }},
		"":          {end: func(w *world) { w.ok(nil, w.other.Webhooks.Delete(w.ctx(), acme, "w")) }},
	} {
		inPool(t, func(w *world) {
			w.status.Store(http.StatusBadGateway)
			w.file(acme, "f", 0)
			w.wait(10 * time.Second)
			w.leader.BookLog.Lag(true)
			c.end(w)
			w.since()
			w.status.Store(http.StatusOK)
			w.wait(20 * time.Second)
			tries, _ := w.since()
			require.Empty(w, tries, why)
			if why != "" {
				require.Contains(w, w.inspect().Stopped, why)
			}
			if c.resume != nil {
				w.leader.BookLog.Lag(false)
				c.resume(w)
				w.wait(3 * time.Second)
				w.knows(w.receiver, flights{"f": "accepted"})
			}
		})
	}
}

func TestAWebhookEndsWhenItsCredentialExpires(t *testing.T) {
	inPool(t, func(w *world) {
		brief, err := w.other.Issue(w.ctx(), owner, client.Credential{Operator: "acme", Expires: time.Now().Add(20 * time.Second)})
		require.NoError(w, err)
		r := w.register("w", acme, brief.Token)
		require.NotEqual(w, w.verifier.Load(), r.verifier.Load(), "another credential gets another secret")
		w.wait(20 * time.Second)
		w.file(acme, "f", 0)
		w.wait(2 * time.Second)
		w.knows(r, flights{})
		require.Contains(w, w.inspect().Stopped, "expired")
	})
}

func TestAReceiverThatIsGoneIsLeftAloneUntilItIsPutAgain(t *testing.T) {
	inPool(t, func(w *world) {
		w.status.Store(http.StatusGone)
		w.file(acme, "f", 0)
		w.wait(10 * time.Second)
		tries, _ := w.since()
		require.Len(w, tries, 1)
		require.Contains(w, w.inspect().Stopped, "410")
		w.knows(w.register("w", acme, w.credential.Token), flights{"f": "accepted"})
	})
}

func TestAWebhookFromABackupWaitsUntilAllIsConfirmedAndItIsPutAgain(t *testing.T) {
	confirmations := []func(*world){
		func(w *world) { w.ok(nil, w.other.Confirm(w.ctx(), owner, w.credential.ID)) },
		func(w *world) { w.allow("w.test", "second.test") },
	}
	for first := range confirmations {
		inPool(t, func(w *world) {
			builtIn := w.register("second", provider.Caller{Operator: "@operator"}, w.other.Credentials.Operator)
			var backup bytes.Buffer
			require.NoError(w, w.other.Backups.Save(w.ctx(), "here", &backup))
			for range 2 { // Each takes sequences of which the backup knows nothing.
				w.leader.Kill()
				w.leader.Restart(w.T)
				w.wait(time.Second)
			}
			w.leader.Kill()
			builtIn.since()

			w.startPool()
			w.wait(10 * time.Second) // Its log must have come as far as the one that the backup knew.
			w.ok(w.other.Backups.RestoreFile(w.ctx(), "here", &backup))
			w.file(acme, "f", 0)
			confirmations[first](w)
			w.wait(3 * time.Second)
			w.knows(w.receiver, flights{})
			_, _, err := w.other.Webhooks.Put(w.ctx(), acme, w.credential.Token, "w", "https://w.test/")
			require.Error(w, err)
			confirmations[1-first](w)
			w.wait(3 * time.Second)
			w.knows(w.receiver, flights{}) // It may have been deleted since the backup.
			require.Contains(w, w.inspect().Stopped, "put again")
			_, _, err = w.other.Webhooks.Put(w.ctx(), acme, w.credential.Token, "w", "https://w.test/")
			require.NoError(w, err)
			w.wait(3 * time.Second)
			w.knows(w.receiver, flights{"f": "accepted"})
			tries, _ := builtIn.since()
			require.Empty(w, tries, "a restore retires the built-in credentials")
		})
	}
}

// Two nodes may both believe that they lead, and either may lag or die, while the receiver comes and goes.
func TestAReceiverEndsWithTheTruthAndNeverGoesBack(t *testing.T) {
	effort.EachSeed(t, effort.Pick[uint64](4, 10, 200), func(t *testing.T, seed uint64) {
		inPool(t, func(w *world) {
			random := rand.New(rand.NewPCG(seed, 0))
			var steps [30]int
			for range 150 {
				w.fault(random)
				pad := random.IntN(len(steps))
				switch id := fmt.Sprint(pad); steps[pad] {
				case 0:
					w.file(acme, id, pad)
				case 1:
					w.ok(w.other.Activate(w.ctx(), acme, id, ""))
				case 2:
					w.file(emergency, id, pad)
				case 4:
					w.cancel(emergency, id)
				case 5:
					w.cancel(acme, id)
				}
				steps[pad]++
				w.wait(time.Duration(random.IntN(600)) * time.Millisecond)
			}
			w.Node("alpha-2").Kill()
			w.leader.IndexLog.Lag(false)
			w.leader.BookLog.Lag(false)
			w.leader.BookLog.Cut(false)
			w.status.Store(http.StatusOK)
			w.wait(50 * time.Second)
			w.knows(w.receiver, w.truth())

			_, taken := w.since()
			reached := map[string]int{}
			for i, message := range taken {
				require.True(w, i == 0 || message.Gap || message.Sequence == taken[i-1].Sequence+1, "a gap was silent")
				for _, f := range message.Flights {
					stage := slices.Index([]string{"accepted", "activated", "cancelled"}, f.State)
					require.GreaterOrEqual(w, stage, reached[f.ID])
					reached[f.ID] = stage
				}
			}
		})
	})
}

func (w *world) fault(random *rand.Rand) {
	n, on := w.Node(fmt.Sprint("alpha-", 1+random.IntN(2))), random.IntN(3) == 0
	switch random.IntN(12) {
	case 0:
		n.Kill()
		n.Restart(w.T)
	case 1:
		n.BookLog.Lead(!on)
	case 2:
		n.IndexLog.Lag(on)
	case 3:
		n.BookLog.Lag(on)
	case 4:
		n.BookLog.Cut(on)
	case 5, 6:
		w.status.Store([]int64{200, 200, 200, 500, hangs}[random.IntN(5)])
	}
}
