package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/charter"
)

func TestAPresumingCommandYieldsToItsOwnProvidersRevocation(t *testing.T) {
	p := newPool(t)
	presuming := func(since uint64, name int64) Command {
		return &Presuming{Since: since, Command: p.fresh(flight(name, pad((10+name)*minute, (11+name)*minute)))}
	}
	before := p.Seq()
	p.send("b", &Revoked{})
	require.Equal(t, Created, p.send("a", presuming(before, 1)).Outcome)

	count := p.Revocations()
	revoked := p.send("a", &Revoked{}).Seq
	require.Greater(t, p.Revocations(), count)
	count = p.Revocations()
	p.reload()
	require.Greater(t, p.Revocations(), count, "a snapshot may hold a revocation")
	require.Equal(t, Superseded, p.send("a", presuming(revoked-1, 2)).Outcome)
	require.Nil(t, p.Get(idOf(int64(2))))
	require.Equal(t, Created, p.send("a", presuming(revoked, 2)).Outcome)

	late := &Presuming{Since: p.Seq(), Command: &Close{ID: idOf(int64(2)), Basis: revoked, State: Cancelled}}
	require.Equal(t, Superseded, p.send("a", late).Outcome, "the command inside keeps its own fence")

	for at := range int64(15) {
		p.tick(at * second)
	}
	require.Equal(t, Superseded, p.send("a", presuming(revoked-1, 3)).Outcome, "a revocation that is forgotten still counts")
	for _, inside := range []Command{nil, &Revoked{}, late} {
		require.Equal(t, Invalid, p.send("a", &Presuming{Since: p.Seq(), Command: inside}).Outcome)
	}
}

func TestBeforeTheSecondEditionNeitherCommandDoesMoreThanOneThatCannotBeRead(t *testing.T) {
	first := func(c *charter.Charter) { c.Edition = charter.StandardEdition }
	p, old := newPool(t, first), newPool(t, first)
	for _, c := range []Command{&Revoked{}, &Presuming{Since: p.Seq() + 1, Command: p.fresh(flight(1, pad(minute, 2*minute)))}} {
		p.send("a", c)
		old.Apply("a", old.Prepare("a", []byte{Format, 0xff}))
		require.Equal(t, old.snapshot(), p.snapshot())
	}
	count := p.Revocations()
	p.must(Done, "a", p.amendment(func(c *charter.Charter) { c.Edition = charter.SecondEdition }))
	require.Greater(t, p.Revocations(), count, "revocations before the amendment sent no Revoked")
}
