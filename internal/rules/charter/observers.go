package charter

import (
	"crypto/ed25519"
	"errors"
	"fmt"
)

// MaxObservers bounds what all observers together can ask of a node.
const MaxObservers = 16

// Observer may copy the index's log and its history from any node. It is in no roster, so
// nothing that it says or signs counts.
type Observer struct {
	ID   string `json:"id"`
	Name string `json:"name"`
	// Key signs its TLS handshakes.
	Key ed25519.PublicKey `json:"key"`
}

// PeerName is what nodes call the observer. No node's name or provider's id has a colon.
func (o Observer) PeerName() string { return "observer:" + o.ID }

func (c *Charter) checkObservers() error {
	if len(c.Observers) > MaxObservers {
		return fmt.Errorf("observers: there may be %d", MaxObservers)
	}
	seen := taken{}
	for i, o := range c.Observers {
		if err := errors.Join(seen.id("id", o.ID), seen.key("key", o.Key)); err != nil {
			return fmt.Errorf("observers[%d].%w", i, err)
		}
		if len(o.Name) > maxText {
			return fmt.Errorf("observers[%d].name: is over %d bytes", i, maxText)
		}
	}
	return nil
}

// observersKeys are those that no node may have, since a peer is known by its key alone.
func (c *Charter) observersKeys() taken {
	seen := taken{}
	for _, o := range c.Observers {
		seen[[2]string{nodeKey, string(o.Key)}] = true
	}
	return seen
}

const nodeKey = "key of a node"
