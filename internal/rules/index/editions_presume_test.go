package index

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnEarlierReleasesPresumingCommandYieldsToItsOwnProvidersRevocation(t *testing.T) {
	x, _ := replayRecording(t, "testdata/edition2.log.gz")
	replay := func(party string, c Command) *Verdict { return x.ApplyPrepared(party, x.PrepareLegacy(party, c)) }
	presume := func(since uint64) Outcome {
		return replay("a", &Presuming{Since: since, Command: &Close{ID: ID{1}, Basis: x.Seq(), State: Cancelled}}).Outcome
	}
	before := x.Seq()
	replay("b", &Revoked{})
	require.Equal(t, NotFound, presume(before))
	revoked := replay("a", &Revoked{}).Seq
	require.Equal(t, Superseded, presume(revoked-1))
	require.Equal(t, NotFound, presume(revoked))

	_, err := Decode(Encode(&Revoked{}), false, nil)
	require.Error(t, err, "this release cannot write one")
}
