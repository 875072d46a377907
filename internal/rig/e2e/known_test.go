package e2e

// These tests show bugs that are still open. Each has an entry under "Known issues" in the README.

import (
	"net/http"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/rules/charter"
)


func TestKnownIssueSmallOffNominalIntentsCloseSkyPastTheirSubjectsLimit(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	a := newAuthorisationServer(t)
	p := newPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:1], Edit: func(c *charter.Charter) {
		c.Standard.Issuers = []charter.Issuer{{Name: "ecosystem", Provider: c.Providers[0].ID, KeysURL: a.URL + "/keys"}}
	}})
	require.NoError(t, p.Start(patient(t)))
	n, name := p.Nodes[0], uuid.NewString()
	admin, err := n.Client(n.Credentials().Provider)
	require.NoError(t, err)
	defer admin.Close()
	s := &subject{newStandardUSS(t, n, a.issued), admin, name, a.mint(name, "127.0.0.1", "utm.conformance_monitoring_sa"), 1}
	limits := client.Limits{HeldKm2Hours: 1}
	s.set(client.OperatorSettings{Limits: limits})
	const apartDegrees = 0.05
	intents := make([]intent, 60)
	for k := range intents {
		intents[k] = s.put(http.StatusCreated, intent{}, "Accepted", s.disc(apartDegrees*float64(k), 100, 0))
	}
	s.set(client.OperatorSettings{Limits: limits, Suspended: true})
	limited := false
	for k, i := range intents { // Each takes 1.9 km²·h.
		status, answer := s.call(s.bearer, http.MethodPut, "/dss/v1/operational_intent_references/"+i.id+"/"+i.ovn, object{
			"extents": []object{s.disc(apartDegrees*float64(k), 1900, 0)}, "state": "Nonconforming",
			"uss_base_url": s.URL, "new_subscription": object{"uss_base_url": s.URL},
		})
		require.Contains(t, []int{http.StatusOK, http.StatusForbidden}, status, answer.Raw)
		limited = limited || status == http.StatusForbidden
	}
	known.Issue(t, limited, "a suspended subject with a limit of 1 km²·h closed 113, and none of its intents was ever activated")
}

func TestKnownIssueAMajorityThatCannotReachItsSuccessorClearsTheSameSky(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p, clients := leftByALoneSurvivor(t)
	p.Node("skyledger-1").Pause() // It stands for a cut.
	defer p.Node("skyledger-1").Resume()
	require.NoError(t, p.Node("corvid-1").Start())
	require.NoError(t, p.Node("halden-1").Start())
	_, err := clients["corvid"].File(patient(t), "same-sky", plan(2))
	known.Issue(t, err != nil, "the old pool cleared the sky of a flight that its successor had cleared")
}
