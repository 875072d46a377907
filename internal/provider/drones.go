package provider

// This file lends what a node knows of its provider's drones to the packages that are built on it.

import (
	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/index"
)

// Drones reads this node's own copies. It takes no barrier, and checks no caller's rights.
type Drones struct{ p *Provider }

// DronesOf returns a provider's.
func DronesOf(p *Provider) Drones { return Drones{p} }

// Latest returns the last exact position of a flight's that has reached this node.
func (d Drones) Latest(id index.ID) (Position, bool) {
	at, err := d.p.positions.get(id)
	return at, err == nil
}

// Route returns the route that one version of a flight was granted, or nil.
func (d Drones) Route(e *index.Entry) (*client.Route, error) {
	route, err := d.p.records.Granted(e)
	if err != nil {
		return nil, unavailable(theBook, err)
	}
	return route, nil
}

// Now is the best guess at the true time.
func (d Drones) Now() int64 { return d.p.now() }

// Watch sets who is shown each report that reaches this node. It must not wait.
func (d Drones) Watch(watch func(*index.Entry, Position)) { d.p.positions.watcher.Store(&watch) }
