package api

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var usualQueries = []string{
	`{"area":{"polygon":[[-97.0123456,38.5],[-97,38.51],[0.5,-0]],"floor_m":210,"ceiling_m":300.5,"start":"2027-03-01T17:00:00.25Z","end":"2027-03-01T19:00:00+01:00"}}`,
	" {\"area\": {\"end\": \"2027-03-01T17:00:00Z\",\n\t\"circle\": {\"radius_m\": 50, \"center\": [1.0, 2]}}}\r\n",
}

func requireSkimAgrees(t *testing.T, body []byte) {
	if area := skimQuery(body); area != nil {
		var in queryInput
		require.NoError(t, decodeJSON(body, &in), "%s", body)
		require.Equal(t, in, queryInput{Area: area}, "%s", body)
	}
}

func TestSkimmingAgreesWithTheDecoderAfterAnyOneSlip(t *testing.T) {
	for _, usual := range usualQueries {
		body := []byte(usual)
		require.NotNil(t, skimQuery(body))
		for i := range body {
			for b := range 256 {
				requireSkimAgrees(t, slices.Concat(body[:i], []byte{byte(b)}, body[i:]))
				requireSkimAgrees(t, slices.Concat(body[:i], []byte{byte(b)}, body[i+1:]))
			}
			for j := range len(body) + 1 { // A stretch is left out, or repeated.
				requireSkimAgrees(t, slices.Concat(body[:i], body[j:]))
			}
		}
	}
}

func FuzzSkim(f *testing.F) {
	for _, usual := range usualQueries {
		f.Add([]byte(usual))
	}
	f.Add([]byte(`{"area":{"start":"0000-01-01T00:00:00Z"}}`))
	f.Fuzz(requireSkimAgrees)
}

func BenchmarkDecodeQuery(b *testing.B) {
	body := []byte(usualQueries[0])
	b.Run("library", func(b *testing.B) {
		for b.Loop() {
			_ = decodeJSON(body, new(queryInput))
		}
	})
	b.Run("skimmed", func(b *testing.B) {
		for b.Loop() {
			skimQuery(body)
		}
	})
}
