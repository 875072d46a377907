package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/wire"
)

func TestCertificatesAreTheSameExactlyIfTheirStatementsAre(t *testing.T) {
	one, other := []byte{1}, []byte{1, 0}
	certificates := []*wire.Certificate{
		nil, {}, {Point: &wire.Point{}}, {Signatures: []*wire.Signature{{Node: "a"}}},
		{Point: &wire.Point{Term: 1}}, {Point: &wire.Point{Index: 1}}, {Point: &wire.Point{Chain: one}}, {Point: &wire.Point{Chain: other}},
		{MachineHash: one}, {MachineHash: other}, {LedgerHash: one}, {LedgerHash: other},
	}
	for _, a := range certificates {
		for _, b := range certificates {
			require.Equal(t, Notary{}.Checkpoint(a) == Notary{}.Checkpoint(b), SameCheckpoint(a, b), "%v and %v", a, b)
		}
	}
}
