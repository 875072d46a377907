package client

import (
	standard "encoding/json"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func corridor(volumes int) *Flight {
	flight := &Flight{ID: "corridor", Details: standard.RawMessage(`{"note":"<a> & b"}`)}
	start := time.Date(2027, 3, 1, 17, 0, 0, 123456000, time.UTC)
	for range volumes {
		volume := Volume{FloorM: 210, CeilingM: 240, Start: start, End: start.Add(time.Minute)}
		for range 4 {
			volume.Polygon = append(volume.Polygon, LngLat{-97 - rand.Float64(), 38 + rand.Float64()})
		}
		flight.Volumes = append(flight.Volumes, volume)
	}
	return flight
}

// Callers of Do bring their own types, which are tagged for encoding/json or not at all.
func TestJSONFollowsTheStandardLibrary(t *testing.T) {
	type own struct {
		Priority int `json:"priority,omitempty"`
		Untagged string
		Wait     time.Duration
		None     []string
		Flight   *Flight
	}
	value := own{Untagged: "x", Wait: time.Second, Flight: corridor(2)}
	want, err := standard.Marshal(value)
	require.NoError(t, err)
	got, err := encodeJSON(value)
	require.NoError(t, err)
	require.JSONEq(t, string(want), string(got))

	var back own
	require.NoError(t, decodeJSON(got, &back))
	require.Equal(t, value, back)
	require.NoError(t, decodeJSON([]byte(`{"untagged":"y","unknown":1}`), &back))
	require.Equal(t, "y", back.Untagged)
}

func BenchmarkDecode(b *testing.B) {
	text, err := encodeJSON(corridor(2000))
	require.NoError(b, err)
	for name, decode := range map[string]func([]byte, any) error{"client": decodeJSON, "standard": standard.Unmarshal} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, decode(text, new(Flight)))
			}
		})
	}
}
