package f3548

import (
	"encoding/json"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

// takeTurn loses a write twice, and returns its path.
func (c client) takeTurn() string {
	path := intents + uuid.NewString()
	for range 2 {
		c.call(http.StatusConflict, http.MethodPut, path, with(c.intent(spot{}), "key", []string{uuid.NewString()}))
	}
	return path
}

// meanwhile starts a call, and returns once it has ended or waits.
func meanwhile(call func() gjson.Result) chan gjson.Result {
	answer := make(chan gjson.Result, 1)
	go func() {
		defer close(answer)
		answer <- call()
	}()
	synctest.Wait()
	return answer
}

func TestARefusedWriterFindsTheSameTokensInItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, plainOverlap)
		slow, quick := r.client("alpha", "slow", allScopes), r.client("bravo", "quick", allScopes)
		first := quick.create(r.intent(spot{}))
		keyed := func(ovns ...string) object { return with(r.intent(spot{}), "key", append(ovns, first.ovn())) }
		slowPath, quickPath, began := slow.takeTurn(), intents+uuid.NewString(), time.Now()

		overtaking := meanwhile(func() gjson.Result { return quick.call(http.StatusConflict, http.MethodPut, quickPath, keyed()) })
		require.Empty(t, overtaking, "a whole key waits for another's turn")
		second := slow.write(http.StatusCreated, slowPath, keyed())
		require.Equal(t, []string{second.id}, idsOf((<-overtaking).Get("missing_operational_intents")))

		// Two writes are already on their way as the next turn begins, so both join the line.
		r.nodes["bravo"].unapplied = func() { slowPath = slow.takeTurn() }
		r.nodes["alpha"].unapplied = func() { quick.call(http.StatusConflict, http.MethodPut, quickPath, r.intent(spot{})) }
		last := meanwhile(func() gjson.Result { return r.client("alpha", "last", allScopes).refused(http.StatusConflict, keyed()) })
		view := meanwhile(func() gjson.Result { return quick.at("alpha").search(intents, spot{}) })
		require.Empty(t, last)
		require.Empty(t, view, "the next in line has had its refusal, and its query waits")
		third := slow.write(http.StatusCreated, slowPath, keyed(second.ovn()))
		require.Contains(t, idsOf(<-view), third.id)
		require.ElementsMatch(t, []string{second.id, third.id}, idsOf((<-last).Get("missing_operational_intents")))
		quick.write(http.StatusCreated, quickPath, keyed(second.ovn(), third.ovn()))
		require.Zero(t, time.Since(began), "no turn lapsed")
	})
}

func TestUrgentWritesWaitForNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, plainOverlap)
		c, waiting := r.client("alpha", "uss", allScopes), r.client("bravo", "waiting", allScopes)
		flight := c.create(with(r.intent(spot{}), "state", "Activated", "new_subscription", implicit))
		path, began := waiting.takeTurn(), time.Now()

		c.create(with(r.intent(spot{eastM: 220}), "priority", 50, "key", []string{flight.ovn()}))
		strayed := c.write(http.StatusOK, flight.next, with(r.intent(spot{}), "state", "Nonconforming", "new_subscription", implicit))
		c.write(http.StatusCreated, constraints+uuid.NewString(), r.intent(spot{eastM: -220}))
		answer := waiting.call(http.StatusConflict, http.MethodPut, path, with(r.intent(spot{}), "key", []string{flight.ovn()}))
		require.Contains(t, idsOf(answer.Get("missing_operational_intents")), flight.id, "a turn waives no token")
		c.call(http.StatusOK, http.MethodDelete, strayed.next, nil)
		require.Zero(t, time.Since(began))
	})
}

func TestALongCorridorGetsATurnOnlyWhereItLost(t *testing.T) {
	holdsUp := func(lengthM, rivalAtM float64) (rivalWaits bool) {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, plainOverlap)
			slow, quick := twoRivals(r)
			key, path := []string{quick.create(r.intent(spot{})).ovn()}, intents+uuid.NewString()
			for range 2 {
				slow.call(http.StatusConflict, http.MethodPut, path, with(r.intent(spot{}, spot{eastM: lengthM}), "key", []string{uuid.NewString()}))
			}
			overtaking := meanwhile(func() gjson.Result {
				return quick.call(http.StatusCreated, http.MethodPut, intents+uuid.NewString(), with(r.intent(spot{eastM: rivalAtM}), "key", key))
			})
			rivalWaits = len(overtaking) == 0
			<-overtaking
		})
		return rivalWaits
	}
	require.True(t, holdsUp(1000, 0))
	require.True(t, holdsUp(15_000, 0))
	require.False(t, holdsUp(15_000, 15_000))
}

func TestAWidePlanGetsATurnAgainstAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, plainOverlap)
		slow, quick := twoRivals(r)
		wide := func(key ...string) object {
			v := r.geo(spot{})
			v.RadiusM = 5500
			return with(r.intent(), "extents", []json.RawMessage{appendVolume(nil, v)}, "key", key)
		}
		first, path := quick.create(wide()), intents+uuid.NewString()
		for range 2 {
			slow.call(http.StatusConflict, http.MethodPut, path, wide(uuid.NewString()))
		}
		overtaking := meanwhile(func() gjson.Result { return quick.refused(http.StatusConflict, wide(first.ovn())) })
		second := slow.write(http.StatusCreated, path, wide(first.ovn()))
		require.Equal(t, []string{second.id}, idsOf((<-overtaking).Get("missing_operational_intents")))
	})
}

func TestANodeThatCatchesUpGivesNoTurnToAWriterThatHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, plainOverlap)
		gone, c := twoRivals(r)
		first, began := c.create(r.intent(spot{})), time.Now()
		gone.takeTurn()
		r.setClock(began.Add(5 * time.Second)) // The node applies so much of the log at once.
		c.create(with(r.intent(spot{}), "key", []string{first.ovn()}))
		require.Zero(t, time.Since(began))
	})
}
