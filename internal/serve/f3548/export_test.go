package f3548

// This file lends the rig to the tests of package f3411, which imports this one.

import (
	"testing"
	"time"

	"github.com/tidwall/gjson"
)

type (
	Rig    = rig
	Client = client
)

func NewRig(t *testing.T, mount func(*Server)) *Rig {
	r := newRig(t)
	for _, n := range r.nodes {
		mount(n.server)
	}
	return r
}

func (r *rig) Client(provider, subject, scopes string) Client {
	return r.client(provider, subject, scopes)
}
func (r *rig) Bearing(bearer string) Client { return client{r, "alpha", bearer} }
func (r *rig) SetClock(now time.Time)       { r.setClock(now) }
func (r *rig) Clock() time.Time             { return r.nodes["alpha"].server.now().UTC() }

func (r *rig) Cut(node string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.nodes[node].cut = true
}

func (c client) At(node string) Client { return c.at(node) }

func (c client) Call(status int, method, path string, body any) gjson.Result {
	c.Helper()
	return c.call(status, method, path, body)
}
