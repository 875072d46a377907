package disk

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// A start calls all that it finds durable, so its node may confirm a record whose own sync never ended.
func TestAStartVouchesForTheRecordsThatItKeeps(t *testing.T) {
	content := append(append([]byte("a clearance"), make([]byte, 2*sectorBytes)...), 1)
	for name, harm := range map[string]func(content []byte){
		"a flip of a sector's only set bit": func(content []byte) { content[len(content)-1] ^= 1 },
		"a lost sector":                     func(content []byte) { clear(content) },
	} {
		t.Run(name, func(t *testing.T) {
			reopen, _ := lastWritten(t, content, false)
			s, err := reopen(func([]byte) {})
			require.NoError(t, err)
			require.Len(t, readAll(t, s), 3)

			data := contentsOf(t, s.fs, segmentName(1))
			harm(data[bytes.LastIndex(data, content):][:len(content)])
			_, err = Options{}.Open(diskWith(t, data), testDir)
			require.ErrorIs(t, err, ErrCorrupt)
		})
	}
}

func TestNoTearOfAStartLooksLikeDamage(t *testing.T) {
	t.Parallel()
	eachSync(t, func(c lastSync) {
		for _, unwritten := range [][]int{c.copies, c.copies[:1], {c.copies[len(c.copies)-1], c.records[len(c.records)-1]}} {
			torn := slices.Clone(c.after)
			for _, n := range unwritten {
				c.harms()["stale"](torn, n)
			}
			fs := diskWith(t, torn)
			kept := len(readAll(t, open(t, fs, Options{})))
			for _, n := range c.copies {
				data := contentsOf(t, fs, segmentName(1))
				copy(sector(data, n), sector(torn, n))
				count, err := c.shown(t, data)
				require.NoError(t, err)
				require.Equal(t, kept, count)
			}
		}
	})
}

func TestAStaleSectorOfTheCopyCostsNothingWhileTheRecordsHaveItsBytes(t *testing.T) {
	t.Parallel()
	tried := 0
	eachSync(t, func(c lastSync) {
		for i, lost := range c.records {
			for k, stale := range c.copies {
				if i >= k-1 && i <= k+1 { // They may hold the same bytes.
					continue
				}
				data := slices.Clone(c.after)
				c.harms()["stale"](data, lost)
				c.harms()["stale"](data, stale)
				count, err := c.shown(t, data)
				require.NoError(t, err)
				require.Len(t, c.log, count)
				tried++
			}
		}
	})
	require.NotZero(t, tried)
}
