package node

import (
	"crypto/ed25519"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANodeStopsOnTheNoticeOfItsOwnProviderOrOfTwoRivals(t *testing.T) {
	c := founded(t)
	// Each word is one stranger, who shows the notices of the providers that it joins with a plus.
	for strangers, stops := range map[string]bool{"b": false, "b b b+b": false, "b+x x": false, "b c": true, "b+c": true, "a": true} {
		s := &succession{own: "a"}
		for stranger := range strings.FieldsSeq(strangers) {
			var texts [][]byte
			for id := range strings.SplitSeq(stranger, "+") {
				texts = append(texts, ed25519.Sign(keyOf(id), noticeText(c.Pool)), ed25519.Sign(keyOf("d"), noticeText("another pool")))
			}
			s.hear(c, texts)
		}
		require.Equal(t, stops, s.over.Load(), strangers)
	}
}

func TestAFounderShowsAFewNoticesOfEachFellow(t *testing.T) {
	notice := func(id string) []byte { return ed25519.Sign(keyOf(id), noticeText("pool")) }
	dir := t.TempDir()
	shown, err := readShownNotices(dir)
	require.NoError(t, err)
	require.False(t, shown.addFellows("b", notice("b")), "it is no founder")

	require.NoError(t, notices{notice("earlier"), notice("a")}.write(dir))
	shown, err = readShownNotices(dir)
	require.NoError(t, err)
	require.True(t, shown.addFellows("b", notice("b")))
	require.False(t, shown.addFellows("b", notice("b")))
	require.False(t, shown.addFellows("b", []byte("short")), "it would shift the notices after it")
	require.Equal(t, notices{notice("earlier"), notice("b"), notice("a")}, shown.all())
	for id := range strings.FieldsSeq("1 2 3 4 5 6") {
		shown.addFellows("liar", notice(id))
	}
	require.Len(t, shown.all(), 3+maxFellowNotices)
}
