package registry

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/remoteid"
)

func TestKnownIssueAProviderThatIsReadmittedAtOnceGetsBackRemoteIDRecords(t *testing.T) {
	const areas = 200
	p := newRemotePool(t)
	card, x := *p.index.Charter().Provider("e"), strip{0, 0}.during(geo.Always, p.now+60*minute)
	shown := func() int { return len(p.SearchRemote(remoteid.Area, x.Box(), p.now, p.now+minute)) }
	for i := range areas {
		p.pass(minute / 60) // A provider may write only so fast.
		require.Equal(t, Done, p.write(subject{"e", "one"}, remoteid.Area, index.ID{1, byte(i)}, "", x).Outcome)
	}
	require.Equal(t, areas, shown())
	p.expel("e")
	p.pass(minute / 60)
	require.Zero(t, shown())

	admission := p.index.Charter().Propose()
	admission.Charter.Providers = append(admission.Charter.Providers, card)
	for _, id := range remoteParties[:4] {
		admission.Sign(id, privateKey(id))
	}
	v := p.send("a", index.Encode(&index.Amend{Amendment: admission, JudgedOn: p.index.Charter().Version})).(*index.Verdict)
	require.True(t, p.IsMember("e"), v.Reason)
	known.Issue(t, shown() == 0, "%d of %d service areas that had vanished are shown again", shown(), areas)
}
