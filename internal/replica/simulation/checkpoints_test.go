package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/wire"
)

func TestACheckpointSignsItsTier(t *testing.T) {
	w := newPool(t, 1, five)
	seat, down := w.leader(), w.followers()[:2]
	var last *wire.Certificate
	seat.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		for _, cert := range env.Certificates {
			last = cert
		}
		return env
	}
	signsCertified := func() bool {
		last = nil
		w.run(3 * time.Second)
		require.Equal(t, []string{seat.party}, seat.notary().Cosigners(w.roster, last))
		require.Less(t, seat.status().Checkpoint.Age, 2*time.Second)
		return last.Signatures[0].Certified
	}
	require.True(t, signsCertified())
	for _, n := range down {
		n.crash(false)
	}
	require.False(t, signsCertified())
	start(down)
	require.True(t, signsCertified())
}

func TestOnlyCertifiedCheckpointsOfTwoHistoriesConvict(t *testing.T) {
	p := newPlot(t, 1, false)
	certified := false
	p.liar.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		if len(env.Certificates) > 0 {
			at := env.Certificates[0].Point
			other := &wire.Certificate{Point: &wire.Point{Term: at.Term, Index: at.Index, Chain: []byte("another history")}}
			other.Signatures = []*wire.Signature{p.liar.notary().Cosign(other, certified)}
			env.Certificates = append(env.Certificates, other)
		}
		return env
	}
	p.run(3 * time.Second)
	require.Empty(t, p.alarms(core.AlarmConflict))
	certified = true
	p.run(2 * time.Second)
	require.Len(t, p.alarms(core.AlarmConflict), len(p.honest))
	for _, a := range p.alarms(core.AlarmConflict) {
		var evidence wire.Evidence
		require.NoError(t, evidence.UnmarshalVT(a.Evidence))
		require.Equal(t, p.liar.party, p.liar.notary().CertifiedBoth(p.roster, evidence.Certificates[0], evidence.Certificates[1]))
	}
}
