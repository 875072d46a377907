package disk

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// marks opens marks in folders, and under identities, that are its test's own.
type marks struct {
	t    *testing.T
	root string
}

func (k marks) open(dir, identity string) *Mark {
	dir, identity = filepath.Join(k.root, dir), k.root+identity
	k.t.Cleanup(func() {
		require.NoError(k.t, errors.Join(RemoveMark(dir), os.RemoveAll(sharedPath("last-", identity))))
	})
	m, err := OpenMark(dir, identity)
	require.NoError(k.t, err)
	return m
}

// reopen returns a mark's value, and then stores others.
func (k marks) reopen(dir, identity string, stores ...string) string {
	m := k.open(dir, identity)
	defer m.Close()
	value, ok := m.Load()
	require.Equal(k.t, len(value) > 0, ok)
	for _, v := range stores {
		m.Store([]byte(v))
	}
	return string(value)
}

func TestMarkOutlivesItsOpenerButNotItsIdentity(t *testing.T) {
	k := marks{t, t.TempDir()}
	require.Empty(t, k.reopen("log", "a", "first value", "second", "third"))
	require.Equal(t, "third", k.reopen("log", "a", "fourth"))
	require.Equal(t, "fourth", k.reopen("log", "a"))
	require.Empty(t, k.reopen("log", "b"))
	require.Empty(t, k.reopen("log", "a", "again"))
	require.NoError(t, RemoveMark(filepath.Join(k.root, "log")))
	require.Empty(t, k.reopen("log", "a"))
}

func TestAMarkIsVoidOnceItsNodeHasRunFromAnotherPath(t *testing.T) {
	k := marks{t, t.TempDir()}
	k.reopen("home", "a", "before the move")
	k.reopen("neighbour", "b", "another node's")
	require.Empty(t, k.reopen("moved", "a", "after the move"))
	require.Equal(t, "after the move", k.reopen("moved", "a"))
	require.Empty(t, k.reopen("home", "a", "back home"))
	require.Empty(t, k.reopen("moved", "a"))
	require.Equal(t, "another node's", k.reopen("neighbour", "b"))
}

func TestAMarkOfAnEarlierReleaseCounts(t *testing.T) {
	k := marks{t, t.TempDir()}
	k.reopen("home", "a", "value")
	require.NoError(t, os.Remove(sharedPath("last-", k.root+"a")))
	require.Equal(t, "value", k.reopen("home", "a"))
}

func TestACopyBesideARunningNodeLeavesItsMarkAlone(t *testing.T) {
	k := marks{t, t.TempDir()}
	running := k.open("home", "a")
	running.Store([]byte("value"))
	require.NoError(t, CopyMark(filepath.Join(k.root, "copy"), filepath.Join(k.root, "home")))
	require.Equal(t, "value", k.reopen("copy", "a"))
	require.NoError(t, running.Close())
	require.Equal(t, "value", k.reopen("home", "a"))
}

func TestTornMarkIsTheOldValue(t *testing.T) {
	m := newMark(make([]byte, markBytes), "a", nil)
	m.Store([]byte("oldest"))
	m.Store([]byte("old"))
	before := slices.Clone(m.memory)
	m.Store([]byte("the new one"))
	for cut := range markBytes {
		torn := slices.Concat(m.memory[:cut], before[cut:])
		want := "old"
		if slices.Equal(torn, m.memory) {
			want = "the new one"
		}
		value, _ := newMark(torn, "a", nil).Load()
		require.Equal(t, want, string(value))
	}
}
