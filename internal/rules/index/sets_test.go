package index

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/charter"
)

// withAZone returns a pool of a version, whose set "land" has one zone.
func withAZone(t *testing.T, v versions.Pool) pool {
	p := newPool(t, func(c *charter.Charter) { c.SetInForce(v) })
	p.must(Done, "a", p.staging(cells(1, 0)...))
	return p
}

func (p pool) changeOtherSets(count int) {
	for range count {
		c := p.staging()
		c.Set = fmt.Sprint("other", p.Seq())
		c.Follows = p.SetEdition("fire", c.Set).Until
		p.must(Done, "a", c)
	}
}

func TestASetThatIsForgottenStillRefusesAnOlderEdition(t *testing.T) {
	for _, v := range []versions.Pool{4, 5} {
		p := withAZone(t, v)
		older := p.SetEdition("fire", "land").Until
		p.must(Done, "a", p.staging(cells(1, 1)...))
		p.changeOtherSets(maxSets)
		p.reload()
		for _, edition := range []uint64{older, p.Seq() + 100} {
			c := p.staging()
			c.Follows = edition
			p.must(Behind, "a", c)
		}
		p.must(Done, "a", p.staging())
	}
}

func TestOtherSetsDoNotOutdateTheEditionOfOneThatIsForgotten(t *testing.T) {
	for v, want := range map[versions.Pool]Outcome{4: Behind, 5: Done} {
		p := withAZone(t, v)
		p.changeOtherSets(maxSets)
		c := p.staging(cells(1, 1)...)
		p.changeOtherSets(10)
		p.must(want, "a", c)
	}
}

func TestOnlyVersion4RefusesAnImportByItsDates(t *testing.T) {
	for v, want := range map[versions.Pool]Outcome{4: WrongToken, 5: Done} {
		p := withAZone(t, v)
		c := p.staging()
		c.readDates = &importDates{since: beginning{seq: 1}}
		p.must(want, "a", c)
	}
}

func TestAChangeByHandNamesItsZoneAndYieldsToALaterImport(t *testing.T) {
	for name, byHand := range map[string]func(Token, uint64) Command{
		"a lift": func(token Token, basis uint64) Command {
			return &Close{ID: zoneIDOf(0), State: Cancelled, Source: FromRaw, Authority: "fire", IfMatch: token, Basis: basis}
		},
		"a replacement": func(token Token, basis uint64) Command {
			return &Commit{
				ID: zoneIDOf(0), Kind: Restriction, Source: FromRaw, Authority: "fire", Plan: cells(1, 1)[0],
				IfMatch: cmp.Or(token, anyToken), Basis: basis,
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := withAZone(t, 4)
			p.must(Done, "a", byHand(Token{}, p.Seq()))

			p = withAZone(t, 5)
			p.must(NeedsToken, "a", byHand(Token{}, p.Seq()))
			token, givenUpAt := p.Get(zoneIDOf(0)).Token, p.Seq()
			p.must(Done, "a", p.staging()) // It keeps the zone.
			require.Equal(t, Superseded, p.send("a", byHand(token, givenUpAt)).Outcome)
			p.must(Done, "a", byHand(token, p.Seq()))
		})
	}
}
