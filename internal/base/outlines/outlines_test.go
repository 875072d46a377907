package outlines

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPositionIsTwoNumbers(t *testing.T) {
	for _, position := range []string{"[null, 50]", "[10, null]", "[10]", "[]", "null", `["10", 50]`} {
		require.ErrorContains(t, Check([]byte(`{"providers": [{}, {"Region": [[1, 2], `+position+`]}]}`)), "providers.1.Region.1 is ", position)
	}
	for _, text := range []string{
		`{"region": []}`, `{"region": null}`, `{"coordinates": [[[0, 0, null], [1, 2, 3]]]}`, `{"properties": {"region": ["north"]}}`, `{"other": [null]}`,
	} {
		require.NoError(t, Check([]byte(text)), text)
	}
}
