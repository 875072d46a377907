package restrictions_test

import (
	"context"
	"crypto/rand"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

var (
	older = edition{"a": 0.01, "b": 0.05}
	newer = edition{"a": 0.01, "b": 0.02, "stadium": 0.06}
)

// eachClient runs a test for a client that states a basis, and for one that does not. The set begins as first.
func eachClient(t *testing.T, test func(w world, request func() context.Context)) {
	for name, request := range map[string]func(world) context.Context{"plain": world.plain, "with a basis": func(w world) context.Context { return w.try(rand.Text(), 0) }} {
		t.Run(name, func(t *testing.T) {
			inPool(t, options{}, func(w world) {
				w.imports(first)
				w.wait(time.Second)
				test(w, func() context.Context { return request(w) })
			})
		})
	}
}

func TestAnOlderImportUndoesNoLaterChange(t *testing.T) {
	changes := map[string]func(w world) edition{
		"an import":                  func(w world) edition { w.imports(newer); return newer },
		"an import of the same file": func(w world) edition { w.imports(first); return first },
		"a lift of the set":          func(w world) edition { w.imports(nil); return nil },
		"a replacement by hand": func(w world) edition {
			_, _, err := w.far.Restrict(w.ctx(), admin, w.zone("gone").ID, "*", w.plan(0.08), index.Notice{})
			assert.NoError(w, err)
			return edition{"a": 0.01, "b": 0.02, "gone": 0.08}
		},
		"a lift by hand": func(w world) edition {
			assert.NoError(w, errorOf(w.far.Lift(w.ctx(), admin, w.zone("b").ID, "")))
			return edition{"a": 0.01, "gone": 0.03}
		},
	}
	// Each moment arranges for change to be made, and returns what runs while the file arrives.
	moments := map[string]func(w world, change func()) (upload func()){
		"before any node reads it": func(w world, change func()) func() {
			w.wait(2 * time.Second)
			change()
			w.wait(time.Minute)
			return nil
		},
		"as its file begins": func(_ world, change func()) func() { return change },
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
					sent := request()
					upload := arrange(w, func() { want = change(w) })
					w.fails(http.StatusPreconditionFailed, errorOf(send(sent, w.near, w.file(older), upload)))
					w.holds(want)
					require.NoError(w, errorOf(send(request(), w.near, w.file(older), nil)), "a new call may replace it")
					w.holds(older)
				})
			})
		}
	}
}

func TestANewerImportOutlastsAnOlderOneThatFinishesFirst(t *testing.T) {
	for _, asItSwitches := range []bool{false, true} {
		eachClient(t, func(w world, request func() context.Context) {
			m, err := w.far.BeginImport(w.ctx(), admin, "land")
			require.NoError(w, err)
			defer m.Close()
			w.wait(300 * time.Millisecond)
			upload := func() { assert.NoError(w, errorOf(m.Run(w.ctx(), always(admin), w.file(older)))) }
			if asItSwitches { // It has found b unchanged, and must compare again.
				before[*index.Switch](w, providertest.Deliver, upload)
				upload = nil
			}
			require.NoError(w, errorOf(send(request(), w.near, w.file(newer), upload)))
			w.holds(newer)
		})
	}
}

func TestALateTryOfAnOlderImportEndsNoOther(t *testing.T) {
	eachClient(t, func(w world, request func() context.Context) {
		late := w.try("given up", 0)
		w.imports(second)
		require.NoError(w, errorOf(send(request(), w.near, w.file(newer), func() {
			w.fails(http.StatusPreconditionFailed, errorOf(send(late, w.far, w.file(older), nil)))
		})))
		w.holds(newer)
	})
}

// Its first tries reached no node, or were turned away, so its basis is from after the newer edition.
func TestAnImportCountsFromItsClientsFirstTry(t *testing.T) {
	inPool(t, options{}, func(w world) {
		w.imports(first)
		w.wait(5 * time.Second)
		began := time.Now()
		again := func() context.Context {
			return attempts.WithOrigin(w.Context(), attempts.Origin{Basis: w.far.Index.Seq(), Stated: true, FirstTried: began})
		}
		w.wait(2 * time.Second)
		w.imports(newer)
		w.fails(http.StatusPreconditionFailed, errorOf(send(again(), w.near, w.file(older), nil)))
		w.holds(newer)

		began = time.Now()
		w.wait(time.Minute)
		require.NoError(w, errorOf(send(again(), w.near, w.file(older), nil)), "waiting alone refuses nothing")
	})
}

func TestAnImportBeginsWithATryThatWasSentBackForABasis(t *testing.T) {
	inPool(t, options{}, func(w world) {
		asks := attempts.WithOrigin(w.Context(), attempts.Origin{Stated: true, Call: "older"})
		w.fails(http.StatusTooEarly, errorOf(send(asks, w.near, w.file(older), nil)))
		w.imports(newer)
		w.fails(http.StatusPreconditionFailed, errorOf(send(w.try("older", 0), w.far, w.file(older), nil)))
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
