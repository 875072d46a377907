package replica

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/ledger"
)

func TestAnObserverIsFreshOnlyAtEndsOnItsOwnBranch(t *testing.T) {
	branch := func(data string) (entries []*ledger.Entry) {
		for at := (ledger.Point{}); len(entries) < 2*keptPoints; at = entries[len(entries)-1].Point {
			entries = append(entries, ledger.NewEntry(at, 1, ledger.KindPayload, []byte(data)))
		}
		return entries
	}
	own, other := branch("own"), branch("other")
	f := freshness{roster: func() *Roster { return &Roster{Parties: []Party{{ID: "a"}, {ID: "b"}, {ID: "c"}}} }}
	hear := func(askedAt time.Duration, last *ledger.Entry) time.Duration {
		f.hear("a", end{askedAt, last.Point})
		f.hear("b", end{askedAt, last.Point})
		return f.asOf()
	}
	f.reach(own[9].Point, own[:10])
	require.EqualValues(t, 0, hear(1, other[5]), "a shorter log of the same term")
	require.EqualValues(t, 2, hear(2, own[5]))
	require.EqualValues(t, 2, hear(3, own[20]), "not yet reached")
	require.EqualValues(t, 2, hear(4, other[30]))
	f.reach(own[len(own)-1].Point, own[10:])
	require.EqualValues(t, 3, f.asOf(), "one long step passes both, and has only the first")
	require.Len(t, f.applied, keptPoints)
}

func TestAnObserverThatIsCatchingUpPassesNoBarrier(t *testing.T) {
	first := ledger.NewEntry(ledger.Point{}, 1, ledger.KindPayload, nil)
	last := ledger.NewEntry(first.Point, 1, ledger.KindPayload, nil)
	o := new(Observer)
	o.fresh.roster = func() *Roster { return &Roster{Parties: []Party{{ID: "a"}, {ID: "b"}, {ID: "c"}}} }
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	hear := func(askedAt time.Duration, e *ledger.Entry) {
		o.fresh.hear("a", end{askedAt, e.Point})
		o.fresh.hear("b", end{askedAt, e.Point})
	}
	o.fresh.reach(first.Point, nil)
	require.ErrorIs(t, o.Available(), ErrNoMajority, "it has only read its disk")
	hear(now(), first)
	require.ErrorIs(t, o.Barrier(impatient), ErrNoMajority, "it was fresh only before the call")
	hear(now()+time.Hour, last)
	require.ErrorIs(t, o.Barrier(impatient), ErrNoMajority, "it lacks an entry")
	o.fresh.reach(last.Point, []*ledger.Entry{last})
	require.NoError(t, o.Barrier(impatient))
}
