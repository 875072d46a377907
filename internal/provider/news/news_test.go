package news

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/rules/index"
)

func newsOf(number int, notable bool) Addressed {
	e := &index.Entry{ID: index.NewID(fmt.Appendf(nil, "%-32d", number))}
	return Addressed{News{Flight: fmt.Sprint(number), Entry: e, Undone: notable}, "acme"}
}

func watchedNewsroom(t *testing.T) (*Room, *Watcher) {
	room := NewRoom(nil)
	w := room.Watch(access.Caller{Operator: "acme"})
	t.Cleanup(w.Close)
	return room, w
}

func TestASlowReaderGetsTheLatestNewsOfEveryFlightInChunks(t *testing.T) {
	const flights, chunk = maxUnread + 2000, 100
	room, w := watchedNewsroom(t)
	for _, notable := range []bool{true, false} {
		for number := range flights {
			room.Publish(newsOf(number, notable))
		}
	}
	for read := 0; read < flights; {
		require.Len(t, w.Ready(), 1)
		<-w.Ready()
		require.NoError(t, w.Read(func(news News) bool {
			require.False(t, news.Undone)
			read++
			return read%chunk != 0
		}))
		require.Zero(t, read%chunk)
	}
	require.Empty(t, w.Take())
}

func TestAReaderIsToldIfNewsWasDropped(t *testing.T) {
	room, w := watchedNewsroom(t)
	for number := range 2 * maxUnread {
		room.Publish(newsOf(number, true))
		room.Publish(newsOf(number, false))
	}
	require.ErrorIs(t, w.Read(func(News) bool { return true }), ErrNewsLost)
}
