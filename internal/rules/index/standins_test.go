package index

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAZoneTakesItsStandInAlongInOneStep(t *testing.T) {
	p := newPool(t)
	named := func(id ID, zone string, admits ...ID) *Commit {
		return fire().with(func(c *Commit) { c.ID, c.Notice = id, &Notice{Zone: zone, Admits: admits} })
	}
	id := p.state.Load().accounts["a"].brand.On(ImportedID(fire().Authority, "land/a"))
	zone, copied, other := p.file("a", named(id, "land/a")), p.file("a", named(idOf("copy"), "land/a")), p.file("a", named(idOf("other"), "land/b"))
	spare := p.file("a", named(idOf("spare"), "land/a"))
	lift := func(e *Entry) {
		p.must(Done, "a", &Close{ID: e.ID, State: Cancelled, Source: FromRaw, Authority: e.Authority})
		p.reload()
	}
	lift(spare)

	p.must(Done, "a", named(id, "land/a", idOf("engine")).over(zone).with(func(c *Commit) { c.Fingerprint = Fingerprint{1} }))
	require.True(t, p.Get(copied.ID).Admits(idOf("engine")))
	require.False(t, p.Get(other.ID).Admits(idOf("engine")))

	lift(zone)
	require.Nil(t, p.Get(copied.ID))
	require.NotNil(t, p.Get(other.ID))
	require.NoError(t, p.Verify())
}
