package index

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSuccessionsOutlastASnapshot(t *testing.T) {
	p, other := newPool(t), emptyPool(t)
	want := []Succession{{p.Seq(), p.Cursor()}}
	require.NoError(t, p.Succeed(p.Charter()))
	p.file("a", flight("f", pad(0, hour)))
	want = append(want, Succession{p.Seq(), p.Cursor()})
	require.NoError(t, p.Succeed(p.Charter()))
	require.NoError(t, other.Restore(bytes.NewReader(p.snapshot()), p.Hash()))
	require.Equal(t, want, other.Successions())
}
