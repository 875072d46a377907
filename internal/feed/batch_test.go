package feed

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/geo"
	"github.com/airpact/airpact/internal/index"
)

func TestAChangeIsEncodedOnceAndKeptOnlyForSeveralReaders(t *testing.T) {
	for _, readers := range []int{1, 3} {
		r, encodings := newRig(t, 0), 0
		render := r.config.Render
		r.config.Render = func(dst []byte, e *index.Entry) []byte {
			encodings++
			return render(dst, e)
		}
		r.subscribe("ann", "west", 0, 0)
		r.subscribe("ann", "east", 1, 0)
		var open []*Reader
		for range readers {
			open = append(open, r.open(nil))
			require.Empty(t, r.read(open[len(open)-1], all))
		}
		r.move(1, 0)
		r.move(1, 1)
		bare := r.Stats().RingBytes
		for _, reader := range open {
			require.Equal(t, []string{"put 1 [west]", "removed 2 [west]", "put 2 [east]"}, r.read(reader, all))
		}
		require.Equal(t, 2, encodings)
		require.Equal(t, readers > 1, r.Stats().RingBytes > bare)
	}
}

func TestALongBatchIsMatchedInOrder(t *testing.T) {
	const places = 7
	r := newRig(t, 0)
	for place := range places {
		r.subscribe("ann", fmt.Sprint(place), place, 0)
	}
	reader := r.open(nil)
	require.Empty(t, r.read(reader, all))
	var want []string
	for n := range 5 * chunkChanges {
		if r.move(1, n%places); n > 0 {
			want = append(want, fmt.Sprintf("removed %d [%d]", r.cursor, (n-1)%places))
		}
		want = append(want, fmt.Sprintf("put %d [%d]", r.cursor, n%places))
	}
	require.Equal(t, want, r.read(reader, all))
	require.Equal(t, want, r.read(r.open(new(After(0))), all), "from the history")
}

func TestABatchWithMoreMatchesThanAreHeldAtOnceLosesNone(t *testing.T) {
	const areas, changes = 1100, chunkChanges + 7
	r := newRig(t, 0)
	for reach := range areas {
		v := spot(0, 0)
		v.RadiusM += float64(reach)
		area, err := geo.NewArea(v)
		require.NoError(t, err)
		r.load(keyOf("ann", fmt.Sprint(reach)), (&Subscription{Area: area, Expires: geo.Forever}).encode())
	}
	r.stale = false // They are not in the book.
	live := r.open(nil)
	require.Empty(t, r.read(live, all))
	for flight := range changes {
		r.move(flight, 0)
	}
	require.NoError(t, r.dispatch(t.Context()))
	for _, reader := range []*Reader{live, r.open(new(After(0)))} {
		for n := range uint64(changes) {
			event, ok, err := reader.Next()
			require.True(t, ok && err == nil)
			require.Equal(t, After(n+1), event.Cursor)
			require.Len(t, event.Subscriptions, areas)
		}
	}
}
