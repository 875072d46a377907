package disk

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestEveryAimedFlipIsDamage(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs, Options{})
	fill(t, s, 2)
	last := entryAt(3)
	last.Data = append(make([]byte, 2*sectorBytes), 1)
	require.NoError(t, s.Append(nil, []Entry{last}, true))
	const steps = 200
	for step := range steps {
		data := contentsOf(t, fs, segmentName(1))
		for _, at := range Aim(data, float64(step)/steps) {
			data[at] ^= 4
		}
		_, err := Options{}.Open(diskWith(t, data), testDir)
		require.Error(t, err, "step %d", step)
	}
}
