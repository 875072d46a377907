package restrictions_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
)

var (
	older = edition{"a": 0.01, "b": 0.05}
	newer = edition{"a": 0.01, "b": 0.02, "stadium": 0.06}
	wider = edition{"a": 0.01, "b": 0.02, "gone": 0.03, "stadium": 0.06}
)

// eachClient runs a test for a client that states a basis, and for one that does not. The set begins as first.
func eachClient(t *testing.T, test func(w world, request func() context.Context)) {
	for name, request := range map[string]func(world) context.Context{"plain": world.plain, "with a basis": func(w world) context.Context { return w.try(rand.Text(), 0) }} {
		for _, v := range []versions.Pool{4, 5} {
			t.Run(fmt.Sprint(name, " in version ", v), func(t *testing.T) {
				inPool(t, options{Charter: func(c *charter.Charter) { c.SetInForce(v) }}, func(w world) {
					w.imports(first)
					w.wait(time.Second)
					test(w, func() context.Context { return request(w) })
				})
			})
		}
	}
}

// beside returns every zone of e as it is, and each zone of a loser that e lacks.
func (e edition) beside(loser edition) edition {
	both := maps.Clone(e)
	for name, lng := range loser {
		if standing, held := e[name]; held && standing != lng {
			name += "~2"
		}
		both[name] = lng
	}
	return both
}

func TestAnOlderImportUndoesNoLaterChange(t *testing.T) {
	changes := map[string]func(w world) edition{
		"an import":                        func(w world) edition { w.imports(newer); return newer },
		"an import of the same file":       func(w world) edition { w.imports(first); return first },
		"a lift of the set, and an import": func(w world) edition { w.imports(nil); w.imports(first); return first },
		"a replacement by hand": func(w world) edition {
			_, _, err := w.far.Restrict(w.ctx(), admin, w.zone("gone").ID, w.zone("gone").Token.String(), w.plan(0.08), index.Notice{})
			assert.NoError(w, err)
			return edition{"a": 0.01, "b": 0.02, "gone": 0.08}
		},
		"a lift by hand": func(w world) edition {
			assert.NoError(w, errorOf(w.far.Lift(w.ctx(), admin, w.zone("b").ID, w.zone("b").Token.String())))
			return edition{"a": 0.01, "gone": 0.03}
		},
	}
	// Each moment arranges for change to be made, and returns what runs while the file arrives.
	moments := map[string]func(w world, change func()) (upload func()){
		"before any node reads it": func(_ world, change func()) func() { change(); return nil },
		"as its file begins":       func(_ world, change func()) func() { return change },
		"during a long upload": func(w world, change func()) func() {
			return func() { w.wait(time.Minute); change(); w.wait(5 * time.Minute) }
		},
		"as it stages": func(w world, change func()) func() { before[*index.Stage](w, providertest.Deliver, change); return nil },
		"as it switches": func(w world, change func()) func() {
			before[*index.Switch](w, providertest.Deliver, change)
			return nil
		},
	}
	for what, change := range changes {
		for when, arrange := range moments {
			t.Run(what+" "+when, func(t *testing.T) {
				t.Parallel()
				eachClient(t, func(w world, request func() context.Context) {
					var want edition
					replaces := inForce(w.far)
					upload := arrange(w, func() { want = change(w) })
					w.fails(http.StatusPreconditionFailed, errorOf(sendFor(request(), w.near, replaces, w.file(older), upload)))
					if w.near.Index.PoolVersion() >= 5 {
						want = want.beside(older)
					}
					w.holds(want)
					require.NoError(w, errorOf(send(request(), w.near, w.file(older), nil)), "a new call may replace it")
					w.holds(older)
				})
			})
		}
	}
}

func TestAnImportThatNamesNoEditionOnlyAdds(t *testing.T) {
	eachClient(t, func(w world, request func() context.Context) {
		for _, named := range []string{"", "*"} {
			for _, opening := range []edition{nil, {"a": 0.01, "b": 0.02}, {"a": 0.01, "b": 0.02, "gone": 0.04}} {
				w.fails(http.StatusPreconditionRequired, errorOf(sendFor(request(), w.near, named, w.file(opening), nil)))
				w.holds(first)
			}
		}
		done, err := sendFor(request(), w.near, "", w.file(wider), nil)
		require.NoError(w, err)
		w.holds(wider)
		require.NoError(w, errorOf(sendFor(request(), w.near, done.Edition, w.file(nil), nil)))
		w.holds(nil)
	})
}

// afterARace imports a file that loses a race: an import of slower, which names the same edition, finishes first.
func (w world) afterARace(ctx context.Context, slower, file edition, asItSwitches bool) error {
	upload := func() { assert.NoError(w, errorOf(send(w.ctx(), w.far, w.file(slower), nil))) }
	if asItSwitches {
		before[*index.Switch](w, providertest.Deliver, upload)
		upload = nil
	}
	return errorOf(send(ctx, w.near, w.file(file), upload))
}

func TestAnImportThatOnlyAddsLosesNoRace(t *testing.T) {
	for _, asItSwitches := range []bool{false, true} {
		eachClient(t, func(w world, request func() context.Context) {
			require.NoError(w, w.afterARace(request(), edition{"a": 0.01}, wider, asItSwitches))
			w.holds(wider)
		})
	}
}

func TestAnImportThatLosesARaceStillClosesItsSky(t *testing.T) {
	for _, asItSwitches := range []bool{false, true} {
		eachClient(t, func(w world, request func() context.Context) {
			named := inForce(w.far)
			w.fails(http.StatusPreconditionFailed, w.afterARace(request(), older, newer, asItSwitches))
			if w.near.Index.PoolVersion() < 5 {
				w.holds(older)
				return
			}
			both, afterRace := edition{"a": 0.01, "b": 0.05, "b~2": 0.02, "stadium": 0.06}, inForce(w.near)
			w.holds(both)
			w.fails(http.StatusPreconditionFailed, errorOf(sendFor(request(), w.near, named, w.file(newer), nil)))
			require.Equal(w, afterRace, inForce(w.near), "a loser that has nothing more to close changes nothing")
			w.fails(http.StatusPreconditionFailed, errorOf(sendFor(request(), w.near, named, w.file(edition{"b": 0.07, "b~3": 0.08}), nil)))
			w.holds(both.beside(edition{"b~3": 0.08, "b~4": 0.07}))
			require.Len(w, w.imports(newer).Zones, 6, "the next edition lists what it lifts")
			w.holds(newer)
		})
	}
}

func TestOfTwoFirstImportsTheLoserClosesItsSkyToo(t *testing.T) {
	inPool(t, options{}, func(w world) {
		w.fails(http.StatusPreconditionRequired, errorOf(sendFor(w.plain(), w.near, "", w.file(newer), func() { w.imports(older) })))
		w.holds(older.beside(newer))
	})
}

func TestTheRepeatOfAnImportThatLostGetsItsFirstAnswer(t *testing.T) {
	inPool(t, options{}, func(w world) {
		named := w.imports(first).Edition
		w.imports(older)
		basis := w.far.Index.Seq()
		_, lost := sendFor(w.try("call", 0), w.near, named, w.file(newer), nil)
		w.fails(http.StatusPreconditionFailed, lost)
		w.imports(older)
		require.Equal(w, lost, errorOf(sendFor(w.try("call", basis), w.far, named, w.file(newer), nil)))
		w.holds(older)
	})
}

func TestATryThatWasGivenUpAddsNoZoneAndEndsNoOtherImport(t *testing.T) {
	eachClient(t, func(w world, request func() context.Context) {
		late := w.try("given up", 0)
		w.imports(nil)
		require.NoError(w, errorOf(send(request(), w.near, w.file(newer), func() {
			w.fails(http.StatusTooEarly, errorOf(send(late, w.far, w.file(older), nil)))
			w.holds(nil)
		})))
		w.holds(newer)
	})
}

func TestARepeatThatItsNodeHasForgottenUndoesNothing(t *testing.T) {
	inPool(t, options{}, func(w world) {
		basis := w.far.Index.Seq()
		require.NoError(w, errorOf(send(w.try("call", 0), w.near, w.file(older), nil)))
		for _, call := range []string{"one", "two", "three"} {
			w.wait(2 * time.Minute)
			require.NoError(w, errorOf(send(w.try(call, 0), w.far, w.file(newer), nil)))
		}
		w.fails(http.StatusGatewayTimeout, errorOf(send(w.try("call", basis), w.near, w.file(older), nil)))
		w.holds(newer)
	})
}

// A zone has been lifted, and a colleague puts it back by hand, under its id and elsewhere.
func TestAnImportReplacesNoRestrictionOutsideItsSet(t *testing.T) {
	for _, asItSwitches := range []bool{false, true} {
		inPool(t, options{}, func(w world) {
			w.imports(first)
			id := w.zone("gone").ID
			w.imports(edition{"a": 0.01, "b": 0.02})
			putBack := func() {
				_, _, err := w.far.Restrict(w.ctx(), admin, id, "", w.plan(0.08), index.Notice{})
				assert.NoError(w, err)
			}
			if asItSwitches {
				before[*index.Switch](w, providertest.Deliver, putBack)
				putBack = nil
			}
			w.fails(http.StatusBadRequest, errorOf(sendFor(w.ctx(), w.near, "", w.file(first), putBack)))
			require.Equal(w, w.plan(0.08).Volumes(), w.far.Index.Get(id).Plan.Volumes())
		})
	}
}

func TestAnImportThatNamesWhatWasNeverAnEditionChangesNothing(t *testing.T) {
	eachClient(t, func(w world, request func() context.Context) {
		for _, named := range []string{"999999999", "latest"} {
			w.fails(http.StatusPreconditionFailed, errorOf(sendFor(request(), w.near, named, w.file(newer), nil)))
			w.holds(first)
		}
		overtake := func() { w.imports(older) }
		w.fails(http.StatusPreconditionFailed, errorOf(sendFor(request(), w.near, "latest", w.file(newer), overtake)))
		w.holds(older)
	})
}

func TestAnImportThatNamesAMadeUpEarlierEditionChangesNothing(t *testing.T) {
	inPool(t, options{}, func(w world) {
		w.imports(first)
		anotherSets := w.near.Index.EditionName(w.near.Index.Charter().Authorities[0].ID, "sea", 1)
		for _, named := range []string{"1", "1-000000", anotherSets} {
			w.fails(http.StatusPreconditionFailed, errorOf(sendFor(w.plain(), w.near, named, w.file(newer), nil)))
			w.holds(first)
		}
	})
}

func TestALosersAnswerBeginsWithTheZonesThatItHasAdded(t *testing.T) {
	inPool(t, options{}, func(w world) {
		w.imports(first)
		err := w.afterARace(w.plain(), older, newer, false)
		refusal, _ := errors.AsType[*provider.Error](err)
		require.Equal(w, client.CodeZonesAdded, refusal.Code)
		require.Regexp(w, `^this import has CLOSED SKY, by adding 2 of its zones: land/(b~2, land/stadium|stadium, land/b~2)\.`, err.Error())
	})
}

// Editions have check digits only from version 7.
func TestBeforeTheGateAMadeUpEarlierEditionIsToldWhatItHasClosed(t *testing.T) {
	inPool(t, options{Charter: func(c *charter.Charter) { c.SetInForce(6) }}, func(w world) {
		w.imports(first)
		send := func() error { return errorOf(sendFor(w.plain(), w.near, "1", w.file(newer), nil)) }
		err := send()
		w.fails(http.StatusPreconditionFailed, err)
		require.Regexp(w, `^this import has CLOSED SKY, by adding \d+ of its zones: .*land/stadium`, err.Error())
		require.Contains(w, err.Error(), "it may have lost a race")

		err = send()
		w.fails(http.StatusPreconditionFailed, err)
		require.Regexp(w, `^the edition that is named is not in force; .* has done none of that`, err.Error(), "its sky was closed already")
	})
}
