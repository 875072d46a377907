package simulation

// These tests are of the clock readings that seats send while they cannot see what is committed.

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/rules/index"
)

// sendClock submits a reading of the node's clock in a class.
func (n *node) sendClock(class core.Class) (f *fate, err error) {
	w := n.w
	f = &fate{party: n.party, sentAt: w.now}
	data := binary.BigEndian.AppendUint64(nil, uint64(len(w.judge.commands)))
	data = append(data, index.Encode(&index.Clock{Now: firstMicros + w.now.Microseconds()})...)
	w.judge.commands = append(w.judge.commands, f)
	n.do(func(c *core.Core) { err = c.Submit(data, class, f) })
	return f, err
}

func TestSeatsThatHearOnlyTheLeaderSendReadingsForAsLongAsItServes(t *testing.T) {
	eachSeed(t, 3, func(t *testing.T, seed uint64) {
		w := newPool(t, seed, five)
		leader, rest := w.leader(), w.followers()
		w.stopParty(rest[2].party)
		w.stopParty(rest[3].party)
		w.run(2 * time.Second)
		w.cutBetween(rest[0].party, rest[1])

		var readings []*fate
		for range 40 {
			w.run(250 * ms)
			for _, seat := range rest[:2] {
				if seat.core.Available() || leader.status().Stale > time.Second {
					continue
				}
				_, err := seat.sendClock(core.Urgent)
				require.ErrorIs(t, err, core.ErrNoMajority, "a caller would wait in vain")
				f, err := seat.sendClock(core.Reading)
				require.NoError(t, err)
				readings = append(readings, f)
			}
		}
		require.Greater(t, len(readings), 10)
		for _, f := range readings {
			require.NotZero(t, f.seq, "the leader applies it")
		}

		require.False(t, leader.core.Available())
		for _, seat := range []*node{leader, rest[0], rest[1]} {
			_, err := seat.sendClock(core.Reading)
			require.ErrorIs(t, err, core.ErrNoMajority, "pool time stands still while no drone can report")
		}
	})
}
