package node

// This file finds, for a backup that is taken while the pool is away, the furthest of the provider's logs of the index.
//
// A mirror is sent only what is known to be committed, and its seat may have moved while it was down. So no node can tell
// by itself that it has every clearance which a sibling gave. It asks them all, and names each one that could not say.

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/provider/backup"
	"github.com/airpact/airpact/internal/replica/mesh"
)

// listingWait bounds a sibling's replay of its log.
const listingWait = time.Minute

// storedAnswer is what a node sends a sibling that opens a stream on the Listings channel.
type storedAnswer struct {
	Listed  Listed
	Failure string
}

func (n *node) serveListings() {
	n.mesh.Network(mesh.Listings).Listen(nil, nil, func(_ string, conn net.Conn) {
		defer conn.Close()
		var answer storedAnswer
		var err error
		if answer.Listed, err = n.listOwn(); err != nil {
			answer.Failure = err.Error()
		}
		if conn.SetDeadline(time.Now().Add(listingWait)) == nil {
			_ = gob.NewEncoder(conn).Encode(answer) // The sibling says that it heard nothing.
		}
	})
}

// listOwn returns as much as it could read, even if it fails.
func (n *node) listOwn() (Listed, error) {
	n.replaying.Lock()
	defer n.replaying.Unlock()
	committed, stored, err := ListIndex(n.options.Dir, n.config.Provider)
	return committed.Later(stored), err
}

func (n *node) askListing(ctx context.Context, sibling string) (Listed, error) {
	dialling, cancel := context.WithTimeout(ctx, changesTimeout(n.index.Charter()))
	defer cancel()
	conn, err := n.mesh.Network(mesh.Listings).Dial(dialling, sibling)
	if err != nil {
		return Listed{}, errors.New("it does not answer")
	}
	defer conn.Close()
	ctx, cancel = context.WithTimeout(ctx, listingWait)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })()
	var answer storedAnswer
	if err := gob.NewDecoder(conn).Decode(&answer); err != nil {
		return Listed{}, fmt.Errorf("it sent no listing: %w", err)
	}
	if answer.Failure != "" {
		return answer.Listed, errors.New(answer.Failure)
	}
	return answer.Listed, nil
}

// listStored implements provider.Config.ListStored.
func (n *node) listStored(ctx context.Context) (*backup.Listing, error) {
	// The index may be short of a change that added a node, since the saved charter need not be committed.
	charters, err := ReadCharters(n.options.Dir)
	if err != nil {
		return nil, err
	}
	own := charters.Present.Provider(n.config.Provider)
	if own == nil {
		return nil, errors.New("the charter no longer lists this provider's nodes")
	}
	lists, failures := make([]Listed, len(own.Nodes)), make([]error, len(own.Nodes))
	var asking sync.WaitGroup
	for i, listed := range own.Nodes {
		asking.Go(func() {
			var err error
			if listed.Name == n.config.Name {
				lists[i], err = n.listOwn()
			} else {
				lists[i], err = n.askListing(ctx, listed.Name)
			}
			if err != nil {
				failures[i] = fmt.Errorf("%s: %w", listed.Name, err)
			}
		})
	}
	asking.Wait()
	var furthest Listed
	for _, l := range lists {
		furthest = furthest.Later(l)
	}
	return furthest.Listing, errors.Join(failures...)
}
