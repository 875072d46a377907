package ledger

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/wire"
)

// witnessPool is a ledger whose machine only counts its commands.
type witnessPool struct {
	*Ledger
	listed *Roster
}

type counter struct{ commands byte }

func (*counter) Prepare(string, []byte) any                { return nil }
func (m *counter) Apply(string, any) any                   { m.commands++; return nil }
func (m *counter) Hash() [32]byte                          { return [32]byte{m.commands} }
func (*counter) Snapshot() (func(io.Writer) error, func()) { return nil, nil }
func (*counter) Restore(io.Reader, [32]byte) error         { return nil }
func (*counter) Reset()                                    {}

func newWitnessPool() *witnessPool {
	p := &witnessPool{listed: &Roster{Parties: []Party{{ID: "a", Nodes: []Node{{Name: "a"}}}, {ID: "b", Nodes: []Node{{Name: "b"}}}}}}
	p.Ledger = New(Notary{Node: "a", Trusted: true}, &counter{}, func() *Roster { return p.listed })
	return p
}

func (p *witnessPool) send(node string, command []byte) Outcome {
	batch := &wire.Batch{Node: node, Seq: p.applied.Index + 1, Commands: [][]byte{command}}
	return p.Apply(NewEntry(p.applied, 1, KindPayload, Encode(&wire.Payload{Batch: batch})))
}

func (p *witnessPool) ask(petition *wire.Petition) *wire.Holding {
	h, _ := p.send("a", PetitionCommand(petition)).Results[0].(*wire.Holding)
	return h
}

func naming(term, serial uint64, holders ...uint64) *wire.Petition {
	return &wire.Petition{Term: term, Serial: serial, Holders: holders}
}

func TestThePoolTakesHoldersOnlyFromTheLatestPetition(t *testing.T) {
	p := newWitnessPool()
	require.Equal(t, []uint64{1, 2}, p.ask(naming(5, 2, 1, 2)).Holders)
	require.Equal(t, []uint64{1, 2}, p.ask(naming(5, 1, 1, 3)).Holders)
	require.Equal(t, []uint64{1, 2}, p.ask(naming(4, 9, 1, 3)).Holders)
	era := p.ask(&wire.Petition{Term: 1, Recovers: 2})
	require.Equal(t, uint64(5+EraTerms), era.Term)
	require.Equal(t, []uint64{1, 2}, p.ask(naming(6, 1, 1, 3)).Holders)
	require.Equal(t, []uint64{2, 3}, p.ask(naming(era.Term+1, 1, 2, 3)).Holders)

	require.Empty(t, p.ask(&wire.Petition{Book: 1}).Holders)
	require.Nil(t, p.ask(naming(era.Term+2, 1, 1, 2)), "the first book has been replaced")
	require.Zero(t, p.machine.Hash(), "the machine sees no petition")
}

func TestAPartyCannotChangeARivalsHoldersOrGrowItsOwn(t *testing.T) {
	p := newWitnessPool()
	p.ask(naming(1, 1, 1, 2, 3))
	for node := range uint64(1000) {
		require.Equal(t, petitionWork, p.send("b", PetitionCommand(&wire.Petition{Recovers: node})).Cost.Work)
	}
	require.Less(t, p.State().SizeVT(), 1000)
	require.Nil(t, p.ask(naming(2, 1, 1, 2, 3, 4)))
	require.Equal(t, []any{ErrBadPetition}, p.send("a", []byte(petitionTag+"\xff")).Results)
	require.Equal(t, []uint64{1, 2}, p.ask(naming(1, 2, 1, 2)).Holders)
}

func TestHoldersOutlastASnapshotButNotASuccessionOrARemoval(t *testing.T) {
	p := newWitnessPool()
	p.ask(naming(1, 1, 1, 2, 3))
	restored := newWitnessPool()
	require.NoError(t, restored.Restore(&wire.Snapshot{Certificate: p.statement(), Ledger: p.State()}, nil))
	require.Len(t, restored.ask(&wire.Petition{}).Holders, 3)
	require.Empty(t, restored.Succeed().Ledger.Holdings)

	p.listed = &Roster{Parties: p.listed.Parties[1:]}
	p.send("b", nil)
	require.Empty(t, p.State().Holdings)
}
