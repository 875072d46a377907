package charter

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnObserverHasAKeyOfItsOwnAndNoSay(t *testing.T) {
	c := three(t)
	c.Observers = []Observer{{ID: "city", Key: publicOf("city")}}
	require.NoError(t, c.Validate())
	require.Equal(t, 2, c.Majority())
	_, err := c.Amended(signed(c.Propose(), c.Providers[0].ID, "city"))
	require.ErrorContains(t, err, "1 good signatures")

	theft := c.ProposeUpdate(&c.Providers[0])
	theft.Nodes[0].Key = publicOf("city")
	theft.Sign(keyOf(c.Providers[0].ID))
	_, err = c.Updated(theft)
	require.ErrorContains(t, err, "is used twice")

	for why, observers := range map[string][]Observer{
		"key of a node: is used twice":      {{ID: "city", Key: c.Providers[0].Nodes[0].Key}},
		"id: is used twice":                 {{ID: "city", Key: publicOf("1")}, {ID: "city", Key: publicOf("2")}},
		"id: must match":                    {{ID: "a:b", Key: publicOf("1")}},
		"needs an Ed25519":                  {{ID: "city"}},
		fmt.Sprint("may be ", MaxObservers): make([]Observer, MaxObservers+1),
	} {
		c.Observers = observers
		require.ErrorContains(t, c.Validate(), why)
	}
}
