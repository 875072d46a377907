package node

// This file keeps a provider's signed updates of its own keys, for parting.go.
//
// The other side of a split knows this provider by the key that it had then. The provider may since have replaced that key
// and its nodes', or founded a successor. Each step was an update that the key before it signed. So the updates lead from
// any earlier key to the nodes' present ones, and no old private key need be kept.

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"

	"github.com/airpact/airpact/internal/rules/charter"
)

const (
	keyHistoryFile = "key-history.json"
	// maxKeyHistory bounds the updates that a node keeps, and that it checks of one provider's.
	maxKeyHistory = 64
	// latestUpdates are kept even if they replace no provider's key, since they list the nodes' keys.
	latestUpdates = 8
)

// keyHistory is one provider's updates, oldest first.
type keyHistory []*charter.Update

// readKeyHistory returns all that any of some folders hold. It passes over a damaged file, since siblings have the same updates.
func readKeyHistory(dirs ...string) (h keyHistory) {
	for _, dir := range dirs {
		saved, _ := readIfThere[keyHistory](within(dir, keyHistoryFile))
		h = h.with(saved...)
	}
	return h
}

// with adds updates, and drops those that are no longer needed.
func (h keyHistory) with(updates ...*charter.Update) (kept keyHistory) {
	all := slices.DeleteFunc(slices.Concat(h, updates), func(u *charter.Update) bool { return u == nil })
	slices.SortFunc(all, func(a, b *charter.Update) int {
		return cmp.Or(cmp.Compare(a.Revision, b.Revision), bytes.Compare(a.Signature, b.Signature))
	})
	all = slices.CompactFunc(all, isSameUpdate)
	for i, u := range all {
		bringsKey := i == 0 || !u.Key.Equal(all[i-1].Key)
		if bringsKey || i >= len(all)-latestUpdates {
			kept = append(kept, u)
		}
	}
	return kept[max(0, len(kept)-maxKeyHistory):]
}

func isSameUpdate(a, b *charter.Update) bool { return bytes.Equal(a.Signature, b.Signature) }

// KeepUpdates adds a provider's own updates to the history in its folder, or in one of its nodes'.
func KeepUpdates(dir string, updates ...*charter.Update) error {
	saved := readKeyHistory(dir)
	if next := saved.with(updates...); !slices.EqualFunc(saved, next, isSameUpdate) {
		return WriteJSON(within(dir, keyHistoryFile), next)
	}
	return nil
}

// updatesBy returns those of the changes in the folder that one provider has made to its own entry.
func (h changeFolder) updatesBy(provider string) (updates []*charter.Update) {
	files, _ := os.ReadDir(string(h)) // A node that has seen no change has no such folder.
	for _, file := range files {
		var change charter.Change
		line, err := os.ReadFile(filepath.Join(string(h), file.Name()))
		if err == nil && charter.Decode(line, &change) == nil && isUpdateBy(provider, change) {
			updates = append(updates, change.Update)
		}
	}
	return updates
}

func isUpdateBy(provider string, change charter.Change) bool {
	return change.Update != nil && change.Update.Provider == provider
}

// keepOwnUpdates saves this provider's part in the changes that led to c. A rival's changes can crowd it out of charter-changes.
func (n *node) keepOwnUpdates(c *charter.Charter) {
	var own []*charter.Update
	for _, change := range c.Recent() {
		if isUpdateBy(n.config.Provider, change) {
			own = append(own, change.Update)
		}
	}
	if len(own) > 0 {
		n.save(keyHistoryFile, func() error { return KeepUpdates(n.options.Dir, own...) })
	}
}

// nodeKeys returns the keys that a provider's nodes had when it was known, and all that it has signed for since.
func (h keyHistory) nodeKeys(known charter.Provider) (keys []ed25519.PublicKey) {
	signers, nodes := []ed25519.PublicKey{known.Key}, slices.Clone(known.Nodes)
	for _, u := range h {
		if u.Provider != known.ID || !slices.ContainsFunc(signers, u.IsSignedBy) {
			continue
		}
		nodes = append(nodes, u.Nodes...)
		if !u.Key.Equal(signers[0]) {
			signers = slices.Insert(signers, 0, u.Key)
		}
	}
	for _, listed := range nodes {
		keys = append(keys, listed.Key)
	}
	return keys
}
