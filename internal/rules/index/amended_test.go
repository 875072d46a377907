package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/charter"
)

func TestOnlyTheAmendmentThatWasAppliedIsARepeat(t *testing.T) {
	for version, repeat := range map[versions.Pool]Outcome{4: WrongState, 5: Repeated} {
		p := newPool(t, func(c *charter.Charter) { c.SetInForce(version) })
		p.must(Done, "a", p.amendment(func(c *charter.Charter) { c.Remove("e") }))
		moved := member("f")
		moved.Nodes[0].PeerAddr = "127.0.0.1:7902"
		applied, lapsed := p.admission(member("f")), p.admission(moved)
		p.must(Done, "a", applied)
		p.must(Done, "a", p.rekeying("f", "f", [2]string{"new", "new"}))
		p.reload()
		before := p.Charter()
		p.must(repeat, "b", applied)
		p.must(WrongState, "b", lapsed)
		require.Same(t, before, p.Charter())
	}
}
