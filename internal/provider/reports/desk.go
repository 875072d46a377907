// Package reports takes drones' position reports, keeps the last exact position of each drone, and shares it between nodes.
package reports

import (
	"context"
	"crypto/ed25519"
	"net"
	"time"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/lookup"
	"github.com/airpact/airpact/internal/provider/passes"
	"github.com/airpact/airpact/internal/provider/undone"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/rules/index"
)

const second = int64(1e6)

// Network carries position reports between nodes, and may drop them.
type Network interface {
	// Post queues a message, and Push sends what is queued.
	Post(to string, message []byte)
	Push(to string)
	Listen(onMessage func(from, provider string, message []byte), onDown func(peer string), onStream func(from string, conn net.Conn))
}

// Config is what a Desk works with.
type Config struct {
	Proposer *attempts.Proposer
	Writes   *writes.Writer
	Flights  *lookup.Finder
	Passes   *passes.Checker
	Undone   *undone.Keeper
	Network  Network
	// Key is this node's in the charter.
	Key ed25519.PublicKey
	// IsFlagged reports whether one of the provider's own flights is known to have a flag.
	IsFlagged func(index.ID) bool
	// Moved is told of each flight whose position has been heard.
	Moved  func(index.ID)
	Tracks Tracks
}

// Desk takes the reports at one node. It is safe for concurrent use.
type Desk struct {
	id        string
	key       ed25519.PublicKey
	index     *index.Index
	proposer  *attempts.Proposer
	writes    *writes.Writer
	flights   *lookup.Finder
	passes    *passes.Checker
	undone    *undone.Keeper
	network   *pacedNetwork
	moved     func(index.ID)
	tracks    Tracks
	isFlagged func(index.ID) bool

	positions positions
	lastWords lastWords
}

// New returns a Desk that listens to the network.
func New(c Config) *Desk {
	d := &Desk{
		id: c.Proposer.Provider, key: c.Key, index: c.Proposer.Index, proposer: c.Proposer, writes: c.Writes, flights: c.Flights,
		passes: c.Passes, undone: c.Undone, network: newPacedNetwork(c.Network), moved: c.Moved, tracks: c.Tracks, isFlagged: c.IsFlagged,
	}
	d.lastWords.words, d.lastWords.since = map[index.ID]lastWord{}, time.Now()
	d.positions.reports = map[index.ID]heardPosition{}
	d.network.Listen(d.receivePosition, nil, nil)
	return d
}

// forgetInterval is how often the positions of flights that are over are dropped.
const forgetInterval = 10 * time.Second

// Start runs the Desk's duties until ctx ends.
func (d *Desk) Start(ctx context.Context, duties *attempts.Duties) {
	duties.Every(ctx, forgetInterval, func() { d.KeepPositions(d.follows) })
	duties.Every(ctx, lastWordAfter, func() { d.lastWords.log(d) })
}
