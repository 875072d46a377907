package history_test

import (
	"encoding/binary"
	"encoding/json"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/history"
)

func TestARestartOfTheWholePoolCostsOneMinuteAndNotTheHour(t *testing.T) {
	inWorld(t, func(w *world) {
		w.file(8, 0, time.Hour)
		w.wait(90 * time.Second)
		lost := w.now()
		for _, name := range names {
			before := w.keeper(name)
			before.stop()
			w.start(name, before.dir)
		}
		var samples []sample
		for flight := range 3 {
			w.file(flight, 0, time.Hour)
			w.wait(time.Minute)
			samples = append(samples, w.sample())
		}
		w.wait(time.Minute)
		for i, s := range samples {
			w.requireShows(names[i], s)
		}
		_, err := w.ask(names[0], lost)
		require.ErrorIs(t, err, history.ErrMissing)
	})
}

func TestAnEmptySiblingCanReadPastALostMinute(t *testing.T) {
	inWorldOf(t, 2, func(w *world) {
		w.file(8, 0, time.Hour)
		w.wait(90 * time.Second)
		for _, name := range names {
			before := w.keeper(name)
			before.stop()
			w.start(name, before.dir)
		}
		w.wait(2 * time.Minute)
		s := w.sample()
		require.Len(t, s.held, 1)
		w.wait(time.Minute)
		w.start("alpha-2", t.TempDir())
		w.wait(2 * time.Second)
		answer, err := w.ask("alpha-2", s.at)
		require.NoError(t, err)
		require.Len(t, answer.Holdings, 1)
	})
}

// impersonate puts a rival in a node's place, which answers each question with a head that has no body.
func (w *world) impersonate(name string, answer func(from time.Time) *client.HistoryPage) {
	w.keeper(name).stop()
	w.keepers.Store(name, &keeper{serve: func(_ string, conn net.Conn) {
		defer conn.Close()
		var question struct {
			From     int64
			WithBody bool
		}
		for binary.Read(conn, binary.BigEndian, &question) == nil {
			var line []byte
			if head := answer(time.UnixMicro(question.From)); head != nil {
				line, _ = json.Marshal(head)
			}
			_, _ = conn.Write(append(line, '\n'))
		}
	}})
}

func TestARivalsEndlessPagesDelayNoProofAndKeepNobodyBusy(t *testing.T) {
	inWorld(t, func(w *world) {
		var answers atomic.Int64
		w.impersonate("charlie-1", func(from time.Time) *client.HistoryPage {
			answers.Add(1)
			time.Sleep(time.Millisecond)
			return &client.HistoryPage{Format: history.Format, Pool: w.Charter.Pool, From: from, Until: from.Add(time.Microsecond)}
		})
		w.file(8, 0, time.Hour)
		w.wait(3 * time.Second)
		for range 5 {
			s := w.sample()
			w.wait(time.Minute)
			w.requireShows("alpha-1", s)
			w.requireShows("bravo-1", s)
		}
		require.Less(t, answers.Load(), int64(2*300*50), "two nodes take 50 a second at most")
		w.keepers.Delete("charlie-1")
		w.wait(time.Minute)
	})
}

func TestARivalAddsNothingToAPageThatItSupplies(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.sample()
		w.wait(65 * time.Second)
		head := w.requireShows("alpha-1", s).Proof
		head.CharterVersion, head.Signatures = 99, append(head.Signatures, client.Signature{Node: "padding", Signature: make([]byte, 100_000)})
		w.keeper("alpha-1").stop()
		w.keeper("bravo-1").stop()
		w.impersonate("charlie-1", func(from time.Time) *client.HistoryPage {
			if from.After(head.From) {
				return nil
			}
			return &head
		})
		w.start("alpha-1", t.TempDir())
		w.wait(2 * time.Second)
		kept := w.requireShows("alpha-1", s).Proof
		require.Equal(t, w.Charter.Version, kept.CharterVersion)
		require.Len(t, kept.Signatures, 3)
	})
}

func TestANodeIsServedOnePageAtATime(t *testing.T) {
	inWorld(t, func(w *world) {
		w.wait(65 * time.Second)
		rival := w.keeper("charlie-1")
		rival.stop()
		var asked []error
		for range 2 {
			conn, err := rival.Dial(w.Context(), "alpha-1")
			require.NoError(t, err)
			defer conn.Close()
			require.NoError(t, conn.SetDeadline(time.Now().Add(time.Second)))
			_, err = io.WriteString(conn, "\x00\x00\x00\x00\x00\x00\x00\x00\x01")
			asked = append(asked, err)
		}
		require.NoError(t, asked[0])
		require.Error(t, asked[1], "the first answer has not been read")
	})
}
