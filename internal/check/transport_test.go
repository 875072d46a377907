package check

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARememberedChangeReadsAsANewOne(t *testing.T) {
	const put, removed = `{"change":"put","reservation":{"id":"r","token":"1"}`, `{"change":"removed","reservation":{"id":"r","token":"2"}`
	const one, two = `,"subscriptions":["a"]}`, `,"subscriptions":["a","b"]}`
	r := NewRecorder()
	parse := func(data string) (e event) {
		require.True(t, r.parseChange(data, &e), data)
		return e
	}
	first, second := parse(put+one), parse(removed+two)
	require.NotEqual(t, first.Sighting, second.Sighting)
	require.NotEqual(t, first.Audience, second.Audience)
	n := 0
	r.heads.Range(func(_, _ any) bool { n++; return true })
	require.Equal(t, 2, n)
	require.Equal(t, event{Kind: eventPut, Sighting: first.Sighting, Audience: second.Audience}, parse(put+two))
	require.Equal(t, event{Kind: eventRemoved, Sighting: second.Sighting, Audience: first.Audience}, parse(removed+one))

	require.Equal(t, second, parse(`{"change":"removed"`+two[:len(two)-1]+`,"reservation":{"id":"r","token":"2"}}`))
	require.False(t, r.parseChange(`{"change":"removed"`+two, new(event)))
	require.False(t, r.parseChange(put, new(event)))
}
