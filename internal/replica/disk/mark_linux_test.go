package disk

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMarkOutlivesItsOpenerButNotItsIdentity(t *testing.T) {
	dir := t.TempDir()
	t.Cleanup(func() { require.NoError(t, RemoveMark(dir)) })
	reopen := func(identity string, stores ...string) string {
		m, err := OpenMark(dir, identity)
		require.NoError(t, err)
		defer m.Close()
		value, ok := m.Load()
		require.Equal(t, len(value) > 0, ok)
		for _, v := range stores {
			m.Store([]byte(v))
		}
		return string(value)
	}
	require.Empty(t, reopen("a", "first value", "second", "third"))
	require.Equal(t, "third", reopen("a", "fourth"))
	require.Equal(t, "fourth", reopen("a"))
	require.Empty(t, reopen("b"))
	require.Empty(t, reopen("a", "again"))
	require.NoError(t, RemoveMark(dir))
	require.Empty(t, reopen("a"))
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
