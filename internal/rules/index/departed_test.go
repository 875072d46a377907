package index

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
)

func TestAMajorityFreesOnlyTheUnflownSkyOfARemovedProvider(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) {
		c.Authorities = []charter.Authority{{ID: "fire", Name: "Fire", Provider: "d"}}
	})
	freed := []*Entry{
		p.file("d", restriction("closed", disc(5000, 5000, 30, 0, hour))),
		p.file("d", flight("booked", pad(5*hour, 6*hour))),
		p.file("d", flight("long", disc(3000, 3000, 30, 0, 100*hour))),
	}
	kept := []*Entry{
		p.file("d", flight("started", pad(0, hour))),
		p.file("d", &Commit{ID: idOf("raw"), Source: FromRaw, Plan: plan(disc(4000, 4000, 30, 0, 100*hour))}),
		p.fly("d", flight("long and activated", disc(2000, 2000, 30, 0, 100*hour))),
		p.fly("d", flight("activated", pad(hour, 2*hour))),
		p.file("a", flight("a member's", pad(7*hour, 8*hour))),
	}
	remove := func(c *charter.Charter) { c.Providers, c.Authorities = slices.Delete(c.Providers, 3, 4), nil }
	free := func(c *charter.Charter) { c.Freed = []string{"d"} }

	p.must(Invalid, "a", p.amendment(free))
	p.must(Invalid, "a", p.amendment(func(c *charter.Charter) { remove(c); free(c) }))
	p.must(Invalid, "a", p.amendment(func(c *charter.Charter) { c.Freed = []string{"stranger"} }))
	p.must(Done, "a", p.amendment(remove))
	minority := p.amendment(free)
	delete(minority.Amendment.Signatures, parties[0])
	p.must(Invalid, "a", minority)
	p.must(Refused, "a", flight("early", pad(5*hour, 6*hour)))

	p.reload()
	p.must(Done, "a", p.amendment(free))
	p.reload()
	for _, e := range freed {
		p.file("a", &Commit{ID: idOf(e.ID), Plan: e.Plan})
	}
	for _, e := range kept {
		p.must(Refused, "b", &Commit{ID: idOf(e.ID), Plan: e.Plan})
	}
}

func TestFreeingAProviderSparesTheRestrictionsOfAnAuthorityThatMoved(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) {
		c.Authorities = []charter.Authority{{ID: "fire", Name: "Fire", Provider: "d"}}
	})
	closed := p.file("d", restriction("closed", pad(0, hour)))
	p.must(Done, "a", p.amendment(func(c *charter.Charter) { c.Providers, c.Authorities = slices.Delete(c.Providers, 3, 4), nil }))
	p.must(Done, "a", p.amendment(func(c *charter.Charter) {
		c.Authorities = []charter.Authority{{ID: "fire", Name: "Fire", Provider: "b"}}
	}))
	p.must(Done, "a", p.amendment(func(c *charter.Charter) { c.Freed = []string{"d"} }))
	p.must(Refused, "a", flight("f", pad(0, hour)))
	p.must(Done, "b", &Close{ID: closed.ID, State: Cancelled, Source: FromRaw, Authority: "fire"})
}

func TestRestrictionsThatOutlivedOneFreeingEndWithTheProviderThatTookThemOver(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) {
		c.Authorities = []charter.Authority{{ID: "fire", Name: "Fire", Provider: "d"}}
	})
	p.file("d", restriction("closed", pad(0, hour)))
	amend := func(edit func(*charter.Charter)) {
		a := p.amendment(edit)
		for _, member := range p.Charter().Providers {
			a.Amendment.Sign(member.ID, keyOf(member.ID))
		}
		p.must(Done, "a", a)
		p.reload()
	}
	free := func(id string) { amend(func(c *charter.Charter) { c.Freed = append(c.Freed, id) }) }
	amend(func(c *charter.Charter) { c.Remove("d") })
	amend(func(c *charter.Charter) {
		c.Authorities = []charter.Authority{{ID: "fire", Name: "Fire", Provider: "c"}}
	})
	free("d")
	amend(func(c *charter.Charter) { c.Remove("c") })
	amend(func(c *charter.Charter) { c.Remove("e") })
	free("e")
	p.must(Refused, "a", flight("f", pad(0, hour)))
	free("c")
	p.file("a", flight("f", pad(0, hour)))
}

func TestRestrictionsEndWithTheLastProviderOfAnAuthorityThatMovedFromAMember(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) {
		c.Authorities = []charter.Authority{{ID: "fire", Name: "Fire", Provider: "b"}, {ID: "police", Name: "Police", Provider: "b"}}
	})
	p.file("b", restriction("closed", pad(0, hour)))
	p.file("b", restriction("another's", pad(hour, 2*hour)).with(func(c *Commit) { c.Authority = "police" }))
	p.must(Done, "a", p.amendment(func(c *charter.Charter) { c.Authorities[0].Provider = "d" }))
	p.must(Done, "a", p.amendment(func(c *charter.Charter) { c.Remove("d") }))
	p.reload()
	p.must(Refused, "a", flight("f", pad(0, hour)))
	p.must(Done, "a", p.amendment(func(c *charter.Charter) { c.Freed = []string{"d"} }))
	p.reload()
	p.file("a", flight("f", pad(0, hour)))
	p.must(Refused, "a", flight("g", pad(hour, 2*hour)))
}

func TestAnAuthorityThatMovedUsesTheIDOfARestrictionThatItLiftedAgain(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) {
		c.Authorities = []charter.Authority{{ID: "fire", Name: "Fire", Provider: "d"}}
	})
	closed := p.file("d", restriction("closed", pad(0, hour)))
	p.must(Done, "a", p.amendment(func(c *charter.Charter) { c.Authorities[0].Provider = "b" }))
	p.must(Done, "b", &Close{ID: closed.ID, State: Cancelled, Source: FromRaw, Authority: "fire"})
	p.reload()
	p.file("b", restriction("closed", pad(0, hour)))
}

func TestASuccessorLeavesAMovedAuthoritysRestrictionsToItsLastProvider(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) {
		c.Authorities = []charter.Authority{{ID: "fire", Name: "Fire", Provider: "a"}}
	})
	p.file("a", restriction("closed", pad(0, hour)))
	p.must(Done, "a", p.amendment(func(c *charter.Charter) { c.Authorities[0].Provider = "d" }))
	next := p.Charter().Clone()
	next.Remove("d")
	require.NoError(t, p.Succeed(next))
	p.reload()
	p.must(Refused, "a", flight("f", pad(0, hour)))
	p.must(Done, "a", p.amendment(func(c *charter.Charter) { c.Freed = []string{"d"} }))
	p.file("a", flight("f", pad(0, hour)))
}
