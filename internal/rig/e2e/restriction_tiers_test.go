package e2e

import (
	"slices"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
)

func TestAnAuthorityCanDemandCertifiedAndIsToldALiftsTier(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:3]})
	n := p.Nodes[0]
	token := writeFile(t, n.Credentials().Provider)
	command := func(args ...string) []string {
		return slices.Concat([]string{"restrictions"}, args, []string{"--url", n.URL, "--token-file", token})
	}
	publish := command("publish", "--near=-97.05,38.5", "--radius", "100", "--until", "+1h", "--certified", "--json")
	awaitAssurance(t, client.Certified, p.Nodes...)
	published := gjson.Parse(airpact(t, publish...))
	require.Equal(t, client.Certified, published.Get("assurance").String())
	id := published.Get("id").String()

	p.Nodes[2].Kill()
	awaitAssurance(t, client.Majority, n)
	authority := oneTry(t, n, n.Credentials().Provider).WithCertified()
	for _, err := range []error{
		errOf(authority.PutRestriction(patient(t), uuid.NewString(), "", client.RestrictionRequest{Volumes: plan(1).Volumes})),
		errOf(authority.Admit(patient(t), id, uuid.NewString(), true)),
		authority.DeleteRestriction(patient(t), id),
	} {
		require.ErrorContains(t, err, "too few providers are voting to certify")
	}
	require.Contains(t, airpact(t, command("lift", id)...), "Only a bare majority holds this")
}
