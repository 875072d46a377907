package provider_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestTheRepeatOfAFilingThatWasChangedSinceIsNotCalledRefused(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n, asked := w.Node("alpha-1"), w.request(0.01)
		w.file(n, operator, "other", w.request(0.04))
		file := func(call string, repeats uint64) error {
			_, _, err := n.File(w.try(n, call, repeats), operator, "f", asked)
			return err
		}
		first := n.Index.Seq()
		require.NoError(w, file("filing", 0))
		w.file(n, operator, "f", replacing(w.file(n, operator, "f", asked), w.request(0.02)))
		require.NoError(w, file("filing", first))
		w.fails(http.StatusPreconditionRequired, file("one that surely filed nothing", first))

		for i, other := range []string{"one", "two"} { // The node forgets the first filing.
			w.wait(61 * time.Second)
			_, _, err := n.File(w.try(n, other, 0), operator, other, w.request(0.05+0.01*float64(i)))
			require.NoError(w, err)
		}
		w.fails(http.StatusGatewayTimeout, file("filing", first))
		w.fails(http.StatusGatewayTimeout, file("one that the node does not know", first))

		later := n.Index.Seq()
		w.fails(http.StatusPreconditionRequired, file("later", 0))
		w.fails(http.StatusPreconditionRequired, file("later", later))
	})
}

func TestASuspendedCallersRepeatGetsItsAnswerAfterALaterVersion(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n, id, fire := w.Node("alpha-1"), index.ID{1}, provider.Caller{Operator: "fire", Authority: providertest.Authority}
		change := replacing(w.file(n, operator, "f", w.request(0.01)), w.request(0.02))
		old, _, err := n.Restrict(w.ctx(), fire, id, "", w.request(0.04).Plan, index.Notice{})
		require.NoError(w, err)
		wider := w.request(0.05).Plan
		replace := func(ctx context.Context) (*index.Entry, error) {
			e, _, err := n.Restrict(ctx, fire, id, old.Token.String(), wider, index.Notice{})
			return e, err
		}
		first := n.Index.Seq()
		changed, _, err := n.File(w.try(n, "change", 0), operator, "f", change)
		require.NoError(w, err)
		replaced, err := replace(w.try(n, "replace", 0))
		require.NoError(w, err)
		w.file(n, operator, "f", replacing(changed, w.request(0.03)))
		admitted, err := n.Admit(w.ctx(), fire, id, index.ID{2}, "", true)
		require.NoError(w, err)

		fire.Suspended = true
		again, _, err := n.File(w.try(n, "change", first), barred, "f", change)
		require.NoError(w, err)
		require.Equal(w, changed.Entry.Token, again.Entry.Token)
		told, err := replace(w.try(n, "replace", first))
		require.NoError(w, err)
		require.Equal(w, replaced.Token, told.Token)
		require.Equal(w, admitted.Token, n.Index.Get(id).Token)
		w.fails(http.StatusForbidden, errorOf(replace(w.try(n, "new", first))))
		_, _, err = n.File(w.try(n, "change", first), barred, "g", w.request(0.06))
		w.fails(http.StatusForbidden, err)
	})
}

func TestTheRepeatOfAFilingThatHasGivenBackIsNotCalledRefused(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n, asked := w.Node("alpha-1"), w.request(0.01)
		volumes := w.plan(0, 5*time.Minute, 0.01, 0.02).Volumes()
		volumes[1].Start = volumes[0].Start + (10 * time.Second).Microseconds()
		var err error
		asked.Plan, err = geo.NewPlan(volumes)
		require.NoError(w, err)
		w.file(n, operator, "other", w.request(0.04))
		file := func(asked *provider.Request, repeats uint64) error {
			_, _, err := n.File(w.try(n, "filing", repeats), operator, "f", asked)
			return err
		}
		first := n.Index.Seq()
		require.NoError(w, file(asked, 0))
		require.NoError(w, errorOf(n.Activate(w.ctx(), operator, "f", "")))
		w.until(40 * time.Second)
		e, err := n.Reports.GiveBack(w.ctx(), operator, "f", at(0.02), 0)
		require.NoError(w, err)
		require.True(w, e.Entry.GivenBack)
		require.NoError(w, file(asked, first))

		w.fails(http.StatusPreconditionRequired, file(asked, 0))
		w.fails(http.StatusPreconditionRequired, file(w.request(0.03), n.Index.Seq()))
	})
}

func TestACustodiansRepeatGetsItsAnswerAfterCustodyHasPassed(t *testing.T) {
	inPool(t, options{}, func(w world) {
		b := w.Node("bravo-1")
		id := w.launch(w.Node("alpha-1"), w.plan(0, 20*time.Second, inBravo, inAlpha, inAlpha)).Entry.ID
		w.wait(time.Second)
		declare := func(call string, repeats uint64) (*index.Entry, error) {
			return b.DeclareInCustody(w.try(b, call, repeats), custodian, id, index.Contingent, nil)
		}
		first := b.Index.Seq()
		declared, err := declare("alarm", 0)
		require.NoError(w, err)
		w.until(24 * time.Second)
		w.report(w.Node("alpha-1"), at(inAlpha))
		w.until(25 * time.Second)
		require.Equal(w, "alpha", b.Index.Get(id).Custodian)

		again, err := declare("alarm", first)
		require.NoError(w, err)
		require.Equal(w, declared, again)
		require.Equal(w, declared.Declared, b.Index.Get(id).Declared)
		w.fails(http.StatusConflict, errorOf(declare("never landed", first)))

		require.NoError(w, errorOf(w.Node("alpha-1").End(w.ctx(), operator, "f", "")))
		again, err = declare("alarm", first)
		require.NoError(w, err)
		require.Equal(w, declared, again)
		w.fails(http.StatusNotFound, errorOf(declare("never landed", first)))
	})
}

func TestAFilingsRepeatGetsItsFirstAnswerOnceThePlanHasChanged(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		n, sibling, asked := w.Node("alpha-1"), w.Node("alpha-2"), w.request(0.01)
		w.file(n, operator, "other", w.request(0.04))
		first := n.Index.Seq()
		filed, _, err := n.File(w.try(n, "filing", 0), operator, "f", asked)
		require.NoError(w, err)
		changed := w.file(n, operator, "f", replacing(filed, w.request(0.02)))
		for _, c := range []provider.Caller{operator, barred} {
			again, created, err := sibling.File(w.try(sibling, "filing", first), c, "f", asked)
			require.NoError(w, err)
			require.Equal(w, []any{filed.Entry.Token, false}, []any{again.Entry.Token, created})
		}
		require.Equal(w, changed.Entry.Token, w.read(n, "f").Entry.Token)
	})
}

func TestAProvidersCancellationOfNothingHasAVerdict(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n := w.Node("alpha-1")
		w.file(n, operator, "other", w.request(0.04))
		id, err := n.ReservationOf(w.ctx(), operator, "f")
		require.NoError(w, err)
		first, late := n.Index.Seq(), w.try(n, "given up", 0)
		w.fails(http.StatusNotFound, errorOf(n.CancelWhoever(w.try(n, "cancel", 0), admin, id, "")))
		_, _, err = n.File(late, operator, "f", w.request(0.01))
		w.fails(http.StatusTooEarly, err)

		w.file(n, operator, "f", w.request(0.02))
		w.fails(http.StatusNotFound, errorOf(n.CancelWhoever(w.try(n, "cancel", first), admin, id, "")))
		require.Equal(w, index.Accepted, n.Index.Get(id).State)
	})
}

func TestANamedWithdrawalOfALapsedAdmissionIsAnswered(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n, id, fire := w.Node("alpha-1"), index.ID{1}, provider.Caller{Operator: "fire", Authority: providertest.Authority}
		medic := w.file(n, operator, "medic", w.request(0.01)).Entry.ID
		_, _, err := n.Restrict(w.ctx(), fire, id, "", w.request(0.01).Plan, index.Notice{})
		require.NoError(w, err)
		require.NoError(w, errorOf(n.Admit(w.ctx(), fire, id, medic, "", true)))
		w.cancel(n, operator, "medic")
		require.NoError(w, errorOf(n.Admit(w.try(n, "withdrawal", n.Index.Seq()), fire, id, medic, "", false)))
	})
}

func TestASuspensionStopsTheActivationOfAPostponedFlight(t *testing.T) {
	for _, wait := range []time.Duration{0, 15 * time.Minute} {
		inPool(t, options{}, func(w world) {
			n, suspended := w.Node("alpha-1"), operator
			suspended.Suspended = true
			w.file(n, operator, "f", w.request(0.01))
			f, err := n.Activate(w.ctx(), operator, "f", "")
			require.NoError(w, err)
			require.NoError(w, errorOf(n.Activate(w.ctx(), suspended, "f", "")), "a repeat changes nothing")
			w.file(n, operator, "f", replacing(f, &provider.Request{Plan: w.plan(wait, 2*time.Hour, 0.01)}))
			w.fails(http.StatusForbidden, errorOf(n.Activate(w.ctx(), suspended, "f", "")))
			require.NoError(w, errorOf(n.Activate(w.ctx(), operator, "f", "")))
		})
	}
}
