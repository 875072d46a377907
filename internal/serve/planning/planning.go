// Package planning serves InterUSS's flight-planning interface, through which its test suite acts
// as a provider's user. docs/reference/f3548.md says how to run that suite.
//
// The planner is a USS inside the node, and decides nothing itself. It files each flight as an
// operational intent with a declared priority, by calling the node's own F3548 API with a token
// (calls.go). So a flight passes every check that another client's would, and the index alone
// holds its state. The planner remembers only recent requests, and what to tell its user (watch.go).
//
// Any of the pool's issuers can let a caller file in this provider's name, as the suite needs.
// No real provider could allow that, so only a pool that was made for the suite has these routes.
package planning

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/airpact/airpact/internal/base/outbound"
	"github.com/airpact/airpact/internal/rules/standard/registry"
	"github.com/airpact/airpact/internal/serve/api"
	"github.com/airpact/airpact/internal/serve/f3548"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

// PoolName begins the id of a pool that serves the interface. No amendment can change a pool's id.
const PoolName = "interuss-test"

const (
	basePath = "/flight_planning/v1"

	directScope = "interuss.flight_planning.direct_automated_test"
	planScope   = "interuss.flight_planning.plan"

	// callWait is how long another USS has to answer.
	callWait = 2 * time.Second
	// remembered is how many requests, and how many notifications for the user, a node keeps.
	remembered = 4096
)

// IsTestPool reports whether the pool with this id serves the interface.
func IsTestPool(id string) bool { return strings.HasPrefix(id, PoolName+"-") }

type object = map[string]any

type planner struct {
	dss    *f3548.Server
	node   http.Handler
	signer *token.Signer
	client *http.Client
	// subject manages the planner's intents.
	subject string
	// turns has one lock for each first byte of an intent's id, so that requests for a flight take turns.
	turns    [256]sync.Mutex
	answered *lru.Cache[request, outcome]
	watch    watch
}

// Serve adds the interface to a node's routes, if its pool is a test pool. keyPath names the provider's issuer key.
func Serve(dss *f3548.Server, node http.Handler, keyPath string) error {
	if !IsTestPool(dss.Registry.Index().Charter().Pool) {
		return nil
	}
	signer, err := token.ReadSigner(dss.Provider, keyPath)
	if err != nil {
		return err
	}
	p := &planner{dss: dss, node: node, signer: signer, client: outbound.NewClient(callWait), subject: "flight-planner-" + dss.Provider}
	p.answered, _ = lru.New[request, outcome](remembered) // Only a size below 1 is an error.
	dss.Host(p)
	dss.Handle("GET "+basePath+"/status", directScope, p.status)
	dss.Handle("POST "+basePath+"/clear_area_requests", directScope, p.clearArea)
	dss.Handle("PUT "+basePath+"/flight_plans/{id}", planScope, p.putFlight)
	dss.Handle("DELETE "+basePath+"/flight_plans/{id}", planScope, p.deleteFlight)
	dss.Handle("GET "+basePath+"/user_notifications", planScope, p.userNotifications)
	return nil
}

// Manages implements f3548.Guest.
func (p *planner) Manages(r *registry.Reference) bool {
	return r.Owner == p.dss.Provider && r.Manager == p.subject
}

func (p *planner) status(_ context.Context, c *api.Call) error {
	status := "Starting"
	if p.dss.Log.Status().Ready {
		status = "Ready"
	}
	return c.JSON(http.StatusOK, object{"status": status, "system_version": "airpact/" + p.dss.Version})
}

func invalid(problem string) error { return api.Fail(http.StatusBadRequest, "", "%s", problem) }
