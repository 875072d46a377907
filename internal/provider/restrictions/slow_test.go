package restrictions_test

import (
	"bytes"
	"context"
	"net/http"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/backup"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

// A request has time for two of these rounds.
func TestAnAdmissionOverSlowLinksGetsAVerdict(t *testing.T) {
	const round, requestWait = 1500 * time.Millisecond, 4 * time.Second
	inPool(t, options{}, func(w world) {
		w.imports(first)
		w.near.IndexLog.SlowBarriers(round)
		w.near.IndexLog.SlowCommands(round)
		for _, admitted := range []bool{true, true, false} {
			w.wait(2 * round)
			ctx, cancel := context.WithTimeout(w.plain(), requestWait)
			e, err := w.near.Admit(ctx, admin, w.zone("a").ID, index.ID{1}, "", admitted)
			cancel()
			require.NoError(w, err)
			require.Equal(w, admitted, e.Admits(index.ID{1}))
		}
	})
}

// largeEdition earns a rest of 400 ms.
func largeEdition() edition {
	large := edition{}
	for i := range 2000 {
		large[strconv.Itoa(i)] = float64(i) / 500
	}
	return large
}

func TestALargeEditionHasTimeForItsSwitch(t *testing.T) {
	inPool(t, options{}, func(w world) {
		large := largeEdition()
		before[*index.Switch](w, providertest.Hold, func() { time.AfterFunc(4200*time.Millisecond, w.near.IndexLog.Release) })
		_, err := send(w.ctx(), w.near, w.file(large), nil)
		require.NoError(w, err)
	})
}

func TestAnImportWaitsForANodeThatIsStillApplyingItsSwitch(t *testing.T) {
	inPool(t, options{}, func(w world) {
		before[*index.Switch](w, providertest.Deliver, func() {
			w.near.IndexLog.Starve(true)
			time.AfterFunc(7*time.Second, func() { w.near.IndexLog.Starve(false) })
		})
		_, err := send(w.ctx(), w.near, w.file(largeEdition()), nil)
		require.NoError(w, err)
	})
}

func TestAnImportGivesUpOnASwitchThatIsNeverApplied(t *testing.T) {
	for name, c := range map[string]struct {
		fate   providertest.Fate
		within time.Duration
	}{"it is committed": {providertest.Deliver, 9 * time.Second}, "it is lost": {providertest.Hold, 5 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			inPool(t, options{}, func(w world) {
				var sent time.Time
				before[*index.Switch](w, c.fate, func() {
					w.near.IndexLog.Starve(c.fate == providertest.Deliver)
					sent = time.Now()
				})
				_, err := send(w.ctx(), w.near, w.file(largeEdition()), nil)
				w.fails(http.StatusGatewayTimeout, err)
				require.Less(w, time.Since(sent), c.within)
			})
		})
	}
}

func TestALargeEditionIsWhollyInForceOnceItIsAnswered(t *testing.T) {
	inPool(t, options{}, func(w world) {
		large := largeEdition()
		w.imports(large)
		for name := range large {
			large[name] += 10
		}
		w.imports(large)
		require.EqualValues(w, len(large), w.far.Index.Usage("alpha").Entries)
		w.holds(large)
	})
}

func TestARepeatAtASiblingFinishesALargeEdition(t *testing.T) {
	inPool(t, options{}, func(w world) {
		large, basis := largeEdition(), w.far.Index.Seq()
		ctx, cut := context.WithCancel(w.try("call", 0))
		before[*index.Proceed](w, providertest.Deliver, cut)
		_, err := send(ctx, w.near, w.file(large), nil)
		w.fails(http.StatusGatewayTimeout, err)
		require.True(w, w.near.Index.HasInstalments("alpha"))

		done, err := send(w.try("call", basis), w.far, w.file(large), nil)
		require.NoError(w, err)
		require.Equal(w, client.ZoneAdded, done.Zones[0].Change)
		w.holds(large)
	})
}

func TestOnlyTheLeaderTakesOverAnEditionAndOnlyOnceItsImporterHasGone(t *testing.T) {
	effort.NeedsFull(t)
	for name, c := range map[string]struct{ leads, importing, takesOver bool }{
		"abandoned":        {leads: true, takesOver: true},
		"at a follower":    {},
		"still proceeding": {leads: true, importing: true},
	} {
		t.Run(name, func(t *testing.T) {
			inPool(t, options{}, func(w world) {
				large, rival := edition{}, w.Node("bravo-1")
				for i := range 8000 {
					large[strconv.Itoa(i)] = float64(i) / 500
				}
				ctx, cut := context.WithCancel(w.ctx())
				before[*index.Proceed](w, providertest.Deliver, cut)
				_, err := send(ctx, w.near, w.file(large), nil)
				w.fails(http.StatusGatewayTimeout, err)

				go rival.FinishEditions(w.Context(), func() bool { return c.leads })
				for range 3 {
					if c.importing {
						provider.WriterOf(w.near.Provider).Announce(&index.Proceed{})
					}
					w.wait(300 * time.Millisecond)
				}
				require.Equal(w, c.takesOver, !rival.Index.HoldsUpQueries())
			})
		})
	}
}

// A successor would flag a cover as a restriction that it had lost, and no import would lift that flag.
func TestABackupBetweenInstalmentsListsNoCover(t *testing.T) {
	inPool(t, options{}, func(w world) {
		large := largeEdition()
		w.imports(large)
		for name := range large {
			large[name] += 10
		}
		var listed []byte
		var once sync.Once
		w.far.IndexLog.Intercept(func([]byte) providertest.Fate {
			if int(w.far.Index.Usage("alpha").Entries) > len(large) {
				once.Do(func() { listed, _ = backup.List(w.far.Index, "alpha").MarshalBinary() })
			}
			return providertest.Deliver
		})
		w.imports(large)
		require.Equal(w, len(large), bytes.Count(listed, []byte(`"token":`)))
	})
}
