package disk

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

var keepsFallback = Options{SegmentBytes: 256, KeepBytes: 1, FallbackBytes: 1 << 20}

// saveEach adds 50 entries and saves a snapshot of them, once for each last certified entry.
func saveEach(t *testing.T, s *Store, certified ...uint64) {
	for _, through := range certified {
		fill(t, s, 50)
		_, last := s.Bounds()
		s.NoteCertified(through)
		require.NoError(t, save(s, last))
	}
}

// fallenBack returns the snapshot's index after a reopening and FallBack, and demands the whole log since.
func fallenBack(t *testing.T, s *Store) uint64 {
	_, last := s.Bounds()
	require.NoError(t, s.Close())
	s = open(t, s.fs, s.options)
	require.NoError(t, s.FallBack())
	require.False(t, s.HasFallback())
	require.NoError(t, s.Close())
	s = open(t, s.fs, s.options)
	entries, err := s.Read(s.snapshotIndex+1, 1<<20)
	require.NoError(t, err)
	require.Len(t, entries, int(last-s.snapshotIndex))
	return s.snapshotIndex
}

func TestAStoreFallsBackToItsLastCertifiedSnapshot(t *testing.T) {
	for name, c := range map[string]struct {
		certified []uint64
		want      uint64
	}{
		"each is certified":     {[]uint64{50, 100}, 100},
		"two later are not":     {[]uint64{50, 70, 70}, 50},
		"none is":               {[]uint64{10, 10}, 0},
		"each is, a while late": {[]uint64{10, 60, 110}, 100},
		"the last is again":     {[]uint64{50, 70, 150}, 150},
	} {
		s := open(t, vfs.NewMem(), keepsFallback)
		saveEach(t, s, c.certified...)
		require.Equal(t, c.want, fallenBack(t, s), name)
	}
}

func TestAFallbackGoesOnceItsLogIsTooLongOrHasGone(t *testing.T) {
	for name, harm := range map[string]func(s *Store){
		"the log passes the limit": func(s *Store) {
			s.options.FallbackBytes = 1000
			saveEach(t, s, 70)
			first, _ := s.Bounds()
			require.Greater(t, first, uint64(100))
		},
		"an earlier release compacts it": func(s *Store) {
			kept := contentsOf(t, s.fs, fallbackName)
			saveEach(t, s, 150)
			require.NoError(t, s.writeFile(fallbackName, kept))
		},
		"it rots": func(s *Store) {
			saveEach(t, s, 70)
			kept := contentsOf(t, s.fs, fallbackName)
			overwrite(t, s.fs, fallbackName, kept[:len(kept)/3])
		},
	} {
		s := open(t, vfs.NewMem(), keepsFallback)
		saveEach(t, s, 50, 70)
		require.True(t, s.HasFallback())
		harm(s)
		require.EqualValues(t, 150, fallenBack(t, s), name)
	}
}
