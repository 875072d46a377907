package feed

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/rules/index"
)

const resynced = "resync subscriptions_changed []"

func (r *rig) unsubscribe(id string) {
	require.NoError(r.t, r.Delete(r.t.Context(), r.write, "ann", id))
}

// restarted is a feed with the same book and changes, which has seen no edit happen.
func (r *rig) restarted() *rig {
	other := *r
	other.Feed = New(r.config)
	other.ring.Store(r.ring.Load())
	return &other
}

func TestAnAreaThatIsTakenAwayGetsJustTheChangesBefore(t *testing.T) {
	r := newRig(t, 0)
	r.subscribe("ann", "ahead", 0, 0)
	r.subscribe("ann", "other", 9, 0)
	readers := []*Reader{r.open(nil), r.open(nil, "ahead", "other")}
	r.move(1, 0)
	r.subscribe("ann", "ahead", 1, 0)
	r.move(2, 0)
	r.move(3, 1)
	r.unsubscribe("ahead")
	r.move(4, 1)
	for _, reader := range readers {
		require.Equal(t, []string{"put 1 [ahead]", "put 3 [ahead]", "unsubscribed  [ahead]"}, r.read(reader, all))
	}
}

func TestAReaderThatWasAwayIsToldOfAnyAreaTakenAway(t *testing.T) {
	for name, meanwhile := range map[string]func(r *rig){
		"moved":          func(r *rig) { r.subscribe("ann", "hub", 1, 0) },
		"moved and back": func(r *rig) { r.subscribe("ann", "hub", 1, 0); r.subscribe("ann", "hub", 0, 0) },
		"made again":     func(r *rig) { r.unsubscribe("hub"); r.subscribe("ann", "hub", 0, 0) },
		"expired": func(r *rig) {
			require.NoError(t, r.dispatch(t.Context()))
			r.now = time.Hour.Microseconds()
			r.subscribe("ann", "depot", 5, 0)
			require.NoError(t, r.dispatch(t.Context()))
			require.NoError(t, r.sweep(t.Context()))
		},
		"restored": func(r *rig) {
			require.NoError(t, r.config.Book.Do(t.Context(), book.Txn{Puts: []book.Put{NoteRestore(r.position())}}))
		},
	} {
		for _, named := range [][]string{nil, {"depot", "hub"}} {
			r := newRig(t, 0)
			r.subscribe("ann", "hub", 0, 0)
			r.subscribe("ann", "depot", 5, 0)
			ofStream, ofQuery := r.open(nil, named...).Cursor(), r.AfterQuery("ann", r.position())
			r.move(1, 0)
			meanwhile(r)
			for _, node := range []*rig{r, r.restarted()} {
				for _, cursor := range []Cursor{ofStream, ofQuery} {
					reader := node.open(&cursor, named...)
					require.Equal(t, []string{resynced}, node.read(reader, all), name)
					require.Empty(t, node.read(node.open(new(reader.Cursor()), named...), all), "%s: it is told once", name)
				}
				require.Empty(t, node.read(node.open(new(r.AfterQuery("ann", r.position()))), all), "%s: a new query settles it", name)
			}
		}
	}
}

// A cursor combines names, so one mark that is in two of them must not cancel out.
func TestAReaderIsToldOfAreasThatWentAndCameBack(t *testing.T) {
	for name, moveTo := range map[string]func(r *rig, place int){
		"moved":      func(r *rig, place int) { r.subscribe("ann", "a", place, 0) },
		"made again": func(r *rig, place int) { r.unsubscribe("a"); r.subscribe("ann", "a", place, 0) },
		"both made again": func(r *rig, place int) {
			r.unsubscribe("a")
			r.unsubscribe("b")
			r.subscribe("ann", "a", place, 0)
			r.subscribe("ann", "b", 9, 0)
		},
	} {
		for _, named := range [][]string{nil, {"a"}, {"a", "b"}} {
			t.Run(fmt.Sprint(name, named), func(t *testing.T) {
				r := newRig(t, 0)
				r.subscribe("ann", "a", 1, 0)
				r.subscribe("ann", "b", 9, 0)
				moveTo(r, 0)
				cursor := r.open(nil, named...).Cursor()
				moveTo(r, 1)
				r.move(1, 1)
				moveTo(r, 0)
				for _, node := range []*rig{r, r.restarted()} {
					require.Equal(t, []string{resynced}, node.read(node.open(&cursor, named...), all))
				}
			})
		}
	}
}

func TestAReaderIsToldOfASubscriptionThatCameAndWent(t *testing.T) {
	r := newRig(t, 0)
	r.subscribe("ann", "hub", 0, 0)
	whole, named := r.open(nil).Cursor(), r.open(nil, "hub").Cursor()
	r.subscribe("ann", "brief", 1, 0)
	r.move(1, 1)
	r.unsubscribe("brief")
	for _, node := range []*rig{r, r.restarted()} {
		require.Equal(t, []string{resynced}, node.read(node.open(&whole), all))
		require.Empty(t, node.read(node.open(&named, "hub"), all), "it never followed that one")
	}
}

func TestRenewalsAndNewSubscriptionsCostNoResync(t *testing.T) {
	r := newRig(t, 0)
	r.subscribe("ann", "hub", 0, 0)
	cursor := r.open(nil).Cursor()
	r.now++
	r.subscribe("ann", "hub", 0, 0)
	r.subscribe("ann", "new", 1, 0)
	r.move(1, 1)
	require.Equal(t, []string{"put 1 [new]"}, r.read(r.open(&cursor), all))
}

func TestAStreamResumesAfterItsLastSubscriptionWasDeleted(t *testing.T) {
	r := newRig(t, 0)
	r.subscribe("ann", "hub", 0, 0)
	away := r.open(nil)
	away.Close()
	r.unsubscribe("hub")
	require.Equal(t, []string{resynced}, r.read(r.open(new(away.Cursor())), all))
}

func TestAnEarlierReleasesSubscriptionIsServedRenewedAndSwept(t *testing.T) {
	cursorAt := func(place int) (*rig, Cursor) {
		r := newRig(t, 0)
		r.subscribe("ann", "hub", place, 0)
		s, err := r.Get(t.Context(), "ann", "hub")
		require.NoError(t, err)
		plain := s.Area.AppendBinary([]byte{1, 0, 0, 0, 0, 0, 0, 0, 9})
		require.NoError(t, r.config.Book.Do(t.Context(), book.Txn{Puts: []book.Put{{Key: keyOf("ann", "hub"), Value: plain}}}))
		return r, r.open(nil).Cursor()
	}
	r, cursor := cursorAt(0)
	_, elsewhere := cursorAt(1)
	require.Equal(t, []string{resynced}, r.read(r.open(&elsewhere), all), "a restore brought back another area")
	r.subscribe("ann", "hub", 0, 0)
	r.move(1, 0)
	require.Equal(t, []string{"put 1 [hub]"}, r.read(r.open(&cursor), all))
	r.now = time.Hour.Microseconds()
	require.NoError(t, r.sweep(t.Context()))
	_, err := r.Get(t.Context(), "ann", "hub")
	require.ErrorIs(t, err, ErrNotFound)
}

func TestALaggingNodeWaitsForTheChangesBeforeAMark(t *testing.T) {
	r := newRig(t, 0)
	r.subscribe("ann", "ahead", 0, 0)
	reader, behind := r.open(nil), r.position()
	r.move(1, 30)
	r.subscribe("ann", "ahead", 60, 0)
	require.NoError(t, r.release(r.ring.Load(), behind))
	events, err := drain(reader, all)
	require.NoError(t, err)
	require.Empty(t, events)
	r.move(2, 60)
	require.NoError(t, r.dispatch(t.Context()))
	require.Len(t, reader.Ready(), 1, "it is woken, although nothing came near its old area")
	require.Equal(t, []string{"put 2 [ahead]"}, r.read(reader, all))
}

func TestAMarkFromAnUndoneHistoryEndsTheStream(t *testing.T) {
	r := newRig(t, 0)
	r.subscribe("ann", "hub", 0, 0)
	r.open(nil)
	undone := mark{name: 1}
	undone.place.Cursor = 5
	require.NoError(t, r.config.Book.Do(context.Background(), book.Txn{Puts: []book.Put{undone.of("ann")}}))
	require.ErrorIs(t, r.dispatch(t.Context()), errReplaced)
}

func TestAReaderThatMissesEditsGetsAResync(t *testing.T) {
	r := newRig(t, 0)
	r.subscribe("ann", "ahead", 0, 0)
	reader := r.open(nil)
	r.move(1, 0)
	r.subscribe("ann", "ahead", 1, 0)
	r.noteEdit(book.Event{Reset: true})
	require.Equal(t, []string{resynced}, r.read(reader, all))
	r.move(2, 1)
	require.Equal(t, []string{"put 2 [ahead]"}, r.read(reader, all))
}

// However edits, changes, batches, reads and reconnections are mixed, each change in an area of its moment is told, or a resync covers it.
func TestNoChangeInAnAreaOfItsMomentIsMissed(t *testing.T) {
	rapid.Check(t, func(random *rapid.T) {
		r, areas, owed := newRig(t, 0), map[string]int{}, map[string]uint64{}
		id, place := rapid.SampledFrom([]string{"a", "b"}), rapid.SampledFrom([]int{0, 1, 40})
		r.subscribe("ann", "kept", 90, 0)
		r.subscribe("ann", "a", 0, 0)
		r.subscribe("ann", "b", 0, 0)
		areas["a"], areas["b"] = 0, 0
		named := []string{"a", "b", "kept"}[:3*rapid.IntRange(0, 1).Draw(random, "named")]
		reader, resumed := r.open(nil, named...), false
		read := func() {
			<-reader.Ready()
			require.NoError(random, reader.Read(func(e Event) bool {
				require.True(random, e.Kind != Resync || resumed)
				for key, at := range owed {
					told := slices.ContainsFunc(e.Subscriptions, func(id string) bool { return key == id+string(e.Entry) })
					if e.Kind == Put && told || e.Kind == Resync && 2*at <= e.Cursor.place {
						delete(owed, key)
					}
				}
				return false
			}))
		}
		random.Repeat(map[string]func(*rapid.T){
			"put": func(random *rapid.T) {
				id, place := id.Draw(random, "id"), place.Draw(random, "place")
				r.subscribe("ann", id, place, 0)
				areas[id] = place
			},
			"delete": func(random *rapid.T) {
				id := id.Draw(random, "id")
				r.unsubscribe(id)
				delete(areas, id)
			},
			"change": func(random *rapid.T) {
				at := place.Draw(random, "place")
				r.move(int(r.cursor), at)
				for id, place := range areas {
					if place == at {
						owed[id+strconv.FormatUint(r.cursor, 10)] = r.cursor
					}
				}
			},
			"dispatch": func(*rapid.T) { require.NoError(random, r.dispatch(t.Context())) },
			"read":     func(*rapid.T) { reader.Wake(); read() },
			"resume": func(*rapid.T) {
				if reader.mustResync == "" { // A stream sends no cursor before its resync.
					reader.Close()
					reader, resumed = r.open(new(reader.Cursor()), named...), true
				}
			},
		})
		require.NoError(random, r.dispatch(t.Context()))
		for len(reader.Ready()) > 0 {
			read()
		}
		require.Empty(random, owed, fmt.Sprint(areas))
	})
}

func TestAStreamFromAQueryInAQuietPoolIsToldOfALostArea(t *testing.T) {
	for _, named := range [][]string{nil, {"depot", "hub"}} {
		r := newRig(t, 0)
		r.subscribe("ann", "hub", 0, 0)
		r.subscribe("ann", "depot", 5, 0)
		r.move(1, 0)
		before := r.AfterQuery("ann", r.position())
		r.subscribe("ann", "hub", 1, 0)
		after, err := ParseCursor(string(r.AfterQuery("ann", r.position()).Append(nil)))
		require.NoError(t, err)
		r.move(2, 0)
		require.Equal(t, []string{resynced}, r.read(r.open(&before, named...), all))
		require.Empty(t, r.read(r.open(&after, named...), all), "a query after the loss, at the same place, missed nothing")
	}
}

func TestALossIsNotHiddenByAnEarlierMarkThatIsWrittenLater(t *testing.T) {
	for _, named := range [][]string{nil, {"hub"}} {
		r := newRig(t, 0)
		r.subscribe("ann", "hub", 0, 0)
		r.move(1, 0)
		slow := r.markHere()
		r.move(2, 0)
		queried := r.AfterQuery("ann", r.position())
		r.move(3, 0)
		r.unsubscribe("hub")
		require.NoError(t, r.config.Book.Do(t.Context(), book.Txn{Puts: []book.Put{slow.of("ann")}}))
		r.subscribe("ann", "hub", 1, 0)
		node := r.restarted()
		require.Equal(t, []string{resynced}, node.read(node.open(&queried, named...), all))
	}
}

func TestALearnedPriorityIsAnEvent(t *testing.T) {
	r := newRig(t, 0)
	r.subscribe("ann", "hub", 0, 0)
	r.move(1, 0)
	reader, learned := r.open(nil), *r.entries[1]
	r.cursor++
	learned.Priority, learned.Learned, learned.Cursor = 10, true, r.cursor
	r.Changed(index.Change{Position: r.position(), Old: r.entries[1], New: &learned})
	require.Equal(t, []string{"put 2 [hub]"}, r.read(reader, all))
}
