package shipping_test

import (
	"bytes"
	"context"
	"errors"
	"math"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/bucket"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/shipping"
)

func down(context.Context, string) error { return errDown }

func hanging(ctx context.Context, _ string) error {
	<-ctx.Done()
	return ctx.Err()
}

func onlyWholes(fault func(context.Context, string) error) func(context.Context, string) error {
	return func(ctx context.Context, name string) error {
		if strings.HasSuffix(name, ".whole") {
			return fault(ctx, name)
		}
		return nil
	}
}

func TestAShippedBackupHasTheRecordsOfOneByHand(t *testing.T) {
	inWorld(t, func(w *world) {
		w.work(5 * time.Second)
		require.NoError(w, w.a.Book.Do(w.ctx(), book.Txn{Puts: []book.Put{{Key: "t1"}, {Key: "t2"}}}))
		w.ship(w.b)
		w.work(10 * time.Second)
		require.NoError(w, w.a.Book.Do(w.ctx(), book.Txn{DeleteRanges: []book.Range{book.Prefix("t")}, Puts: []book.Put{{Key: "t3"}}}))
		w.cancel("flight-2")
		require.Empty(w, w.requireCurrent().flaws)
		require.Len(w, w.bucket.names("alpha-2", ".whole"), 1)
		w.work(wholeEvery)
		require.Empty(w, w.requireCurrent().flaws)
		w.bucket.edit(func() {
			for name, content := range w.bucket.content {
				require.NotContains(w, string(content), "flight-", name)
			}
		})
	})
}

func TestNothingOlderThanTenSecondsIsLost(t *testing.T) {
	for name, fault := range map[string]func(w *world, first shipper){
		"a node dies":       func(_ *world, first shipper) { first.stop() },
		"the other lags":    func(w *world, first shipper) { first.stop(); w.b.BookLog.Lag(true); w.b.IndexLog.Lag(true) },
		"a node is cut off": func(w *world, _ shipper) { w.b.BookLog.Cut(true) },
		"a whole book is slow to send": func(w *world, _ shipper) {
			w.bucket.hinder(onlyWholes(func(context.Context, string) error { time.Sleep(20 * time.Second); return nil }))
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				first := w.ship(w.a)
				w.ship(w.b)
				w.wait(wholeEvery - 4*time.Second)
				fault(w, first)
				acknowledged := map[string]time.Time{}
				for range 14 {
					acknowledged[w.file()] = time.Now()
					w.wait(2 * time.Second)
					g := w.fetch()
					require.WithinDuration(w, time.Now(), g.Reach(), shipping.MostLost)
					for id, at := range acknowledged {
						require.True(w, g.has(id) || !at.Before(g.Reach()), id)
					}
				}
			})
		})
	}
}

func TestTheLatestRunIsFoundWhileThePoolsTimeStandsStill(t *testing.T) {
	inWorld(t, func(w *world) {
		w.file()
		first := w.ship(w.a)
		w.ship(w.b)
		w.a.IndexLog.Cut(true)
		w.b.IndexLog.Cut(true)
		w.wait(10 * time.Second)
		first.stop()
		require.NoError(w, w.a.Book.Do(w.ctx(), book.Txn{Puts: []book.Put{{Key: "t"}}}))
		w.wait(shipping.MostLost)
		require.Contains(w, w.records(w.fetch().file), "t")
	})
}

func TestARestoreTrustsAShippedBackupNoMoreThanAnother(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.ship(w.a)
		issued, err := w.a.Issue(w.ctx(), admin, access.Credential{Operator: "acme"})
		require.NoError(w, err)
		closed, aloft := w.file(), w.file()
		flown, err := w.a.Activate(w.ctx(), operator, aloft, "")
		require.NoError(w, err)
		w.wait(shipping.Interval)
		s.stop()
		require.NoError(w, w.a.Revoke(w.ctx(), admin, issued.ID))
		w.cancel(closed)
		w.wait(5 * time.Second)
		w.loseBook()
		_, err = w.a.Backups.RestoreFile(w.ctx(), "test", bytes.NewReader(w.fetch().file))
		require.NoError(w, err)

		_, revoked := w.a.Authenticate(w.ctx(), issued.Token)
		_, oldPass := w.Node("bravo-1").EndWithSecret(w.ctx(), flown.Entry.ID, flown.Pass, flown.EndSecret)
		for _, err := range []error{revoked, oldPass} {
			refusal, _ := errors.AsType[*provider.Error](err)
			require.NotNil(w, refusal, "%v", err)
			require.Equal(w, http.StatusUnauthorized, refusal.Status)
		}
		for _, id := range []string{closed, aloft} {
			f, err := w.a.Flight(w.ctx(), operator, id)
			require.NoError(w, err)
			require.JSONEq(w, string(detailsOf(id)), string(f.Details))
			require.Equal(w, id == closed, f.Entry.State.Closed())
		}
	})
}

func TestAFlawedObjectIsNamedAndGoneRound(t *testing.T) {
	for name, harm := range map[string]func(content map[string][]byte, name, next string){
		"missing":   func(c map[string][]byte, name, _ string) { delete(c, name) },
		"emptied":   func(c map[string][]byte, name, _ string) { c[name] = []byte{} },
		"cut":       func(c map[string][]byte, name, _ string) { c[name] = c[name][:len(c[name])-1] },
		"extended":  func(c map[string][]byte, name, _ string) { c[name] = append(c[name], 0) },
		"altered":   func(c map[string][]byte, name, _ string) { c[name][len(c[name])/2]++ },
		"versioned": func(c map[string][]byte, name, _ string) { c[name][16]-- },
		"reordered": func(c map[string][]byte, name, next string) { c[name], c[next] = c[next], c[name] },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				sibling := w.ship(w.a)
				w.wait(time.Second)
				last := w.ship(w.b)
				w.work(15 * time.Second)
				sibling.stop()
				last.stop()
				harmThird := func(node string) (numbered string) {
					names := w.bucket.names(node, ".changes")
					harm(w.bucket.content, names[2], names[3])
					return regexp.MustCompile(`.*/\d{10}-`).FindString(names[2])
				}
				numbered := harmThird("alpha-2")
				g := w.fetch()
				require.Contains(w, g.flaws, numbered)
				require.Equal(w, []any{"alpha-1", false, true}, []any{g.Node(), g.EndsEarly, g.has("flight-14")})

				numbered = harmThird("alpha-1")
				g = w.fetch()
				require.Contains(w, g.flaws, numbered)
				require.Equal(w, []bool{true, true, false}, []bool{g.EndsEarly, g.has("flight-6"), g.has("flight-7")})

				for _, node := range []string{"alpha-1", "alpha-2"} {
					harm(w.bucket.content, w.bucket.names(node, ".whole")[0], w.bucket.names(node, ".changes")[0])
				}
				g = w.tryFetch("")
				require.ErrorContains(w, g.err, "no whole book")
				require.Equal(w, 2, strings.Count(g.flaws, ".whole: "))
			})
		})
	}
}

func TestTheWholeBookBeforeStandsInForADamagedOne(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.ship(w.a)
		w.work(wholeEvery + 10*time.Second)
		s.stop()
		sound, newer := w.fetch(), w.bucket.names("alpha-1", ".whole")[1]
		w.bucket.content[newer][500]++
		g := w.fetch()
		require.Contains(w, g.flaws, newer)
		require.Equal(w, sound.file, g.file)
	})
}

func TestAnotherKeyOrSecretFetchesNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		w.ship(w.a).stop()
		w.key, _ = age.GenerateHybridIdentity()
		g := w.tryFetch("")
		require.ErrorContains(w, g.err, "this key can read")
		require.Contains(w, g.flaws, "identity")
		w.store = shipping.NewStore(w.bucket, w.Charter.Pool, "alpha", make([]byte, 32))
		require.ErrorContains(w, w.tryFetch("").err, "has nothing under")
	})
}

func TestShippingGoesOnWhereItWasOnceTheStoreIsBack(t *testing.T) {
	for name, fault := range map[string]func(context.Context, string) error{"down": down, "hanging": hanging} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				s := w.ship(w.a)
				w.bucket.hinder(fault)
				began := time.Now()
				w.work(30 * time.Second)
				require.Equal(w, 30*time.Second, time.Since(began), "no clearance waits")
				require.InDelta(w, 30, w.age(s), 1)
				w.bucket.hinder(onlyWholes(down))
				w.wait(40 * time.Second)
				require.Empty(w, w.requireCurrent().flaws)
				require.LessOrEqual(w, w.age(s), shipping.Interval.Seconds())
			})
		})
	}
}

func TestANodeThatHasMissedWritesShipsTheWholeBookAgain(t *testing.T) {
	for name, miss := range map[string]func(w *world){
		"too many waited": func(w *world) {
			for range book.MaxTailBytes/book.MaxValueBytes + 1 {
				require.NoError(w, w.a.Book.Do(w.ctx(), book.Txn{Puts: []book.Put{{Key: "t", Value: make([]byte, book.MaxValueBytes)}}}))
			}
			require.NoError(w, w.a.Book.Do(w.ctx(), book.Txn{Deletes: []string{"t"}}))
		},
		"it loaded a snapshot": func(w *world) { w.b.TakeBookOf(w, w.a) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.ship(w.b)
				w.bucket.hinder(down)
				w.work(4 * time.Second)
				miss(w)
				w.file()
				w.bucket.hinder(nil)
				w.wait(shipping.MostLost)
				w.requireCurrent()
				require.Len(w, w.bucket.names("alpha-2", ".whole"), 2)
			})
		})
	}
}

func TestChangesWithNoWholeBookCountForNothingAndAreDeleted(t *testing.T) {
	inWorld(t, func(w *world) {
		w.bucket.hinder(onlyWholes(down))
		s := w.ship(w.a)
		w.work(time.Minute)
		require.True(w, math.IsInf(w.age(s), 1))
		require.Less(w, len(w.bucket.names("alpha-1", "")), 7)
		w.bucket.hinder(nil)
		w.wait(20 * time.Second)
		require.Empty(w, w.requireCurrent().flaws)
	})
}

func TestTheStoreStopsGrowingAndForgetsWhatTheBookHas(t *testing.T) {
	inWorld(t, func(w *world) {
		retired := w.ship(w.b)
		expired := w.file()
		w.cancel(expired)
		for range 4 { // It restarts.
			s := w.ship(w.a)
			w.wait(4 * time.Second)
			s.stop()
			require.LessOrEqual(w, len(w.bucket.names("alpha-1", ".whole")), 2)
		}
		retired.stop()
		for _, node := range []string{"alpha-1", "alpha-2"} {
			require.NoError(w, w.bucket.Put(w.ctx(), w.bucket.names(node, ".whole")[0]+".draft", strings.NewReader("a crash left this")))
		}
		w.ship(w.a)
		w.wait(retention - time.Minute)
		require.True(w, w.fetch().has(expired))
		require.Empty(w, w.bucket.names("alpha-2", ""))
		w.wait(time.Minute + 20*time.Second)
		require.False(w, w.fetch().has(expired))
		earlier := w.bucket.names("alpha-1", "")
		require.LessOrEqual(w, len(earlier), int(2*wholeEvery/shipping.Interval)+4)
		w.wait(2 * (wholeEvery + shipping.Interval))
		for _, name := range w.bucket.names("alpha-1", "") {
			require.NotContains(w, earlier, name)
		}
		require.Empty(w, w.requireCurrent().flaws)
	})
}

func TestABookThatWasOpenedEmptyNeitherDeletesNorHidesTheLostOne(t *testing.T) {
	for name, lose := range map[string]func(w *world){
		"it is a new one": func(w *world) { w.loseBook(); w.restoreEmpty() },
		"it was restored": (*world).restoreEmpty,
		"it was cut": func(w *world) {
			cut := book.Put{Key: w.a.Restorer().Cuts().Start + "name", Value: []byte("true")}
			require.NoError(w, w.a.Book.Do(w.ctx(), book.Txn{DeleteRanges: []book.Range{book.Prefix("f1")}, Puts: []book.Put{cut}}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				id := w.file()
				w.ship(w.a)
				lost := strings.Split(w.bucket.names("alpha-1", "")[0], "/")[1]
				lose(w)
				w.wait(retention - time.Second)
				require.ErrorContains(w, w.tryFetch("").err, "--book "+lost)
				require.True(w, w.tryFetch(lost).has(id))
				w.wait(wholeEvery + shipping.MostLost)
				require.False(w, w.fetch().has(id))
			})
		})
	}
}

func TestBadSettingsAreRefusedWithoutQuotingSecrets(t *testing.T) {
	key, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	for _, recipients := range [][]string{nil, {"age1"}, {key.String()}} {
		_, _, err := (&shipping.Settings{Address: bucket.Address{Store: t.TempDir()}, Recipients: recipients}).Open()
		require.ErrorContains(t, err, "recipients")
		require.NotContains(t, err.Error(), key.String())
	}
	for _, store := range []string{"", "relative", "s3://bucket", "http://127.0.0.1", "http://me:hunter2@127.0.0.1/bucket", "http://127.0.0.1/bucket?hunter2"} {
		_, _, err := (&shipping.Settings{Address: bucket.Address{Store: store, AccessKey: "a", SecretKey: "b"}, Recipients: []string{key.Recipient().String()}}).Open()
		require.ErrorContains(t, err, "the store must be", store)
		require.NotContains(t, err.Error(), "hunter2")
	}
}
