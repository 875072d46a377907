package check

import (
	"bytes"
	"fmt"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// spillAll moves to disk what a short script has postponed.
func (s *script) spillAll(t *testing.T) {
	for i := range s.postponed.tapes {
		for _, reel := range s.postponed.tapes[i].take() {
			s.makeRoom(reel)
		}
	}
	require.Zero(t, s.ReadEarly())
}

const longRunQueries = 1500

// longRun fills every tape more than once, and several parcels. Its one mistake is in an early answer.
func (s *script) longRun() {
	flights := make([]trip, 16)
	for i := range flights {
		flights[i] = newTrip("a", fmt.Sprint("f", i), cell{1, i})
	}
	stream := s.subscribe()
	s.file(flights...)
	s.send(stream, "put", flights...)
	for i := range parcelWeight + 1 {
		stream.Event("", fmt.Sprint(i), nil)
	}
	s.query(pick(s, flights, flights[1:])...)
	for range longRunQueries - 1 {
		s.query(flights...)
	}
}

func TestOneWrongAnswerIsFoundInARunThatOutgrowsMemory(t *testing.T) {
	for _, hasDisk := range []bool{true, false} {
		if !hasDisk {
			t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
		}
		for _, planted := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				s := newScript(planted)
				s.Postpone(2 * reelBytes)
				s.longRun()
				for i := range s.postponed.tapes {
					require.LessOrEqual(t, len(s.postponed.tapes[i].reels), 3, "those that there is room for, and the one being filled")
				}
				synctest.Wait()
				require.Equal(t, hasDisk, len(s.postponed.reserved.reels) == 0)
				spilled, err := s.Resume()
				require.NoError(t, err)
				require.Equal(t, []bool{hasDisk, !hasDisk}, []bool{spilled > 0, s.ReadEarly() > 0})
				report, _, err := judgeSplit(t, 1.5, 0, s.History(), NewRecorder().History())
				require.NoError(t, err)
				require.Equal(t, longRunQueries, report.Queries)
				require.Equal(t, pick(s, nil, map[Rule]int{Visible: 1}), report.Broken, "%v", report)
			})
		}
	}
}

func TestAnswersThatCannotBeReadBackFailTheRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScript(false)
		s.Postpone(0)
		s.file(a)
		s.spillAll(t)
		require.NoError(t, s.postponed.spill.file.Truncate(1))
		_, err := s.Resume()
		require.ErrorContains(t, err, "back from disk")
	})
}

func TestAShareThatBreaksOffIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScript(false)
		s.file(a)
		s.query(a)
		history := s.History()
		split, err := history.Split(NewCut([]Survey{history.Survey()}))
		require.NoError(t, err)
		var file cuts
		require.NoError(t, split.WriteShare(&file, 0, nil, time.Millisecond))
		for _, size := range file.sizes {
			err := NewShare(1).Read(0, bytes.NewReader(file.Bytes()[:size]))
			require.Equal(t, size == file.Len(), err == nil, "after %d bytes: %v", size, err)
		}
	})
}

// cuts notes its size after each write.
type cuts struct {
	bytes.Buffer
	sizes []int
}

func (c *cuts) Write(p []byte) (int, error) {
	c.sizes = append(c.sizes, c.Len()+len(p))
	return c.Buffer.Write(p)
}
