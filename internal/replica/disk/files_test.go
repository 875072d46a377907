package disk

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// newFile makes a file outside the store, and does not sync it.
func newFile(t *testing.T, fs vfs.FS, name string, sizeBytes int) File {
	content := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{name[0]}).Read(content)
	f := File{Name: name, SizeBytes: int64(sizeBytes), Sum: xxhash.Sum64(content), Path: name}
	writeAt(t, fs, name, 0, content)
	return f
}

func writeAt(t *testing.T, fs vfs.FS, path string, at int64, with []byte) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt(with, at)
	require.NoError(t, err)
}

func saveFiles(s *Store, index uint64, files ...File) error {
	return s.SaveSnapshot(index, []byte("meta"), func(io.Writer) error { return nil }, files...)
}

// wholeFiles returns the names of the snapshot's files, having checked their content.
func wholeFiles(t *testing.T, s *Store) (names []string) {
	_, _, body, err := s.OpenSnapshot()
	require.NoError(t, err)
	defer body.Close()
	require.NoError(t, WriteFiles(io.Discard, s.fs, body.Files))
	for _, f := range body.Files {
		names = append(names, f.Name)
	}
	return names
}

func storedFiles(t *testing.T, fs vfs.FS) []string {
	names, err := fs.List(testDir)
	require.NoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, filePrefix) })
}

func TestASnapshotTakesInOnlyItsNewFiles(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs, Options{})
	a, b, c := newFile(t, fs, "a", 1000), newFile(t, fs, "b", 1000), newFile(t, fs, "c", 1000)
	require.NoError(t, saveFiles(s, 1, a, b))
	require.NoError(t, fs.Remove(b.Path))

	release := s.HoldFiles()
	require.NoError(t, saveFiles(s, 2, b, c))
	require.Len(t, storedFiles(t, fs), 6, "a peer is still taking the first")
	release()
	require.NoError(t, saveFiles(s, 3, b, c))
	require.Len(t, storedFiles(t, fs), 4)

	writeAt(t, fs, a.Path, 5, []byte("bad"))
	require.ErrorIs(t, saveFiles(s, 4, a, b), ErrCorrupt)
	require.Equal(t, []string{"b", "c"}, wholeFiles(t, s))
}

func TestAPowerCutAtAnyStepLeavesASnapshotWithAllItsFiles(t *testing.T) {
	mem := vfs.NewCrashableMem()
	var crashes []*vfs.MemFS
	saving := false
	s := open(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(errorfs.Op) error {
		if saving {
			crashes = append(crashes, mem.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	})), Options{})
	fill(t, s, 3)
	a, b, c := newFile(t, mem, "a", 1000), newFile(t, mem, "b", 1000), newFile(t, mem, "c", 1000)
	require.NoError(t, saveFiles(s, 1, a, b))
	saving = true
	require.NoError(t, saveFiles(s, 2, b, c))
	saving = false
	seen := map[string]bool{}
	for _, fs := range crashes {
		after := open(t, fs, Options{ReadFiles: true})
		require.Empty(t, after.mended)
		seen[strings.Join(wholeFiles(t, after), "")] = true
	}
	require.Equal(t, map[string]bool{"ab": true, "bc": true}, seen)
}

func TestAFileAndItsParityMendEachOther(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs, Options{})
	fill(t, s, 3)
	f := newFile(t, fs, "a", 3*stripeBytes+100)
	require.NoError(t, saveFiles(s, 1, f))
	stored := s.path(f.storedName())
	for _, harm := range []func(){
		func() { writeAt(t, fs, stored+paritySuffix, 7, []byte("bad")) },
		func() { writeAt(t, fs, stored, stripeBytes/2, bytes.Repeat([]byte{1}, stripeBytes)) },
		func() { require.NoError(t, fs.Remove(stored+paritySuffix)) },
		func() { writeAt(t, fs, stored, f.SizeBytes-3, []byte("bad")) },
	} {
		harm()
		mended, err := s.ScrubFiles(unpaced)
		require.NoError(t, err)
		require.Equal(t, []string{f.storedName()}, mended)
		require.NoError(t, WriteFiles(io.Discard, fs, []File{f}), "the machine's own link is mended too")
	}

	writeAt(t, fs, stored, 0, make([]byte, 2*stripeBytes))
	_, err := s.ScrubFiles(unpaced)
	require.ErrorIs(t, err, ErrCorrupt)
	require.NoError(t, s.Close())
	_, err = Options{ReadFiles: true}.Open(fs, testDir)
	require.ErrorIs(t, err, ErrCorrupt)
	_, replacement, err := Options{}.Salvage(fs, testDir)
	require.NoError(t, err)
	defer replacement.Close()
	_, _, _, err = replacement.OpenSnapshot()
	require.ErrorIs(t, err, ErrNoSnapshot, "so it takes a peer's")
}
