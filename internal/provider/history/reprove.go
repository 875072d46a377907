package history

// This file keeps old pages proved as providers join, nodes are retired and keys replaced. A node then looks
// through all its pages, and collects the signatures that renew.go has peers make.

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/rules/charter"
)

// So many pages are asked about at a time, so often. That is a month's in 45 minutes.
const reproveBatch, reproveEvery = 64, 4 * time.Second

func (h *History) keepProved(ctx context.Context) {
	var keys []byte
	var unproved []int64
	for wait := reproveEvery; ctx.Err() == nil; attempts.Pause(ctx, wait) {
		c := h.config.Index.Charter()
		if c == nil || h.setBacks.Load() == nil {
			continue
		}
		if now := nodeKeys(c); !bytes.Equal(now, keys) {
			keys, unproved = now, h.findUnproved(ctx, c)
		}
		unproved = append(h.takeOutgrown(), unproved...)
		batch := unproved[:min(len(unproved), reproveBatch)]
		left := h.reprove(ctx, batch)
		unproved, wait = append(unproved[len(batch):], left...), reproveEvery
		if len(left) > 0 && len(left) == len(batch) {
			wait = time.Minute
		}
	}
}

func (h *History) takeOutgrown() (starts []int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	starts, h.outgrown = h.outgrown, nil
	return starts
}

func nodeKeys(c *charter.Charter) (keys []byte) {
	for _, p := range c.Providers {
		for _, n := range p.Nodes {
			keys = append(append(keys, n.Name...), n.Key...)
		}
	}
	return keys
}

// findUnproved returns the starts of the pages that have lost their proof, the newest first.
func (h *History) findUnproved(ctx context.Context, c *charter.Charter) (starts []int64) {
	labels, _ := h.list() // Whoever else needs the shelf reports that it cannot be read.
	for _, l := range slices.Backward(labels) {
		head, err := h.shelf.readHead(l)
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil, head.CharterVersion == c.Version:
		case !l.settled && len(head.Signatures) < believed(c): // No peer would take it, and so none would sign it.
		case len(signers(head, c)) < c.Majority():
			starts = append(starts, l.from)
		}
	}
	return starts
}

// reprove asks each provider about some pages, and returns those that are still unproved.
func (h *History) reprove(ctx context.Context, starts []int64) (left []int64) {
	if len(starts) == 0 {
		return nil
	}
	offered := map[int64][]client.Signature{}
	for _, p := range h.choosePeers() {
		h.askPeer(ctx, p, nil, func(x exchange, _ []label) error {
			for _, from := range starts {
				theirs, err := x.ask(question{From: from})
				if err != nil {
					return err
				}
				if theirs != nil {
					offered[from] = slices.AppendSeq(offered[from], maps.Values(signers(&theirs.HistoryPage, h.config.Index.Charter())))
				}
			}
			return nil
		})
	}
	for _, from := range starts {
		done, err := h.addProof(from, offered[from])
		if h.warn(err); !done {
			left = append(left, from)
		}
	}
	return left
}

// addProof adds signatures to a page, if they prove it. The old ones stay, for whoever has the charter of their time.
func (h *History) addProof(from int64, offered []client.Signature) (done bool, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	labels, err := h.signed()
	i := startingAt(labels, from)
	if i == len(labels) || labels[i].from != from {
		return err == nil, err
	}
	p, err := h.shelf.head(labels[i])
	if err != nil {
		return false, err
	}
	h.renewSignature(p, labels[i].settled)
	c, old := h.config.Index.Charter(), p.Signatures
	had := signers(&p.HistoryPage, c)
	p.Signatures = offered
	added := signers(&p.HistoryPage, c)
	maps.DeleteFunc(added, func(provider string, _ client.Signature) bool { return had[provider].Node != "" })
	if len(had)+len(added) < c.Majority() {
		return false, nil
	}
	p.CharterVersion, p.Signatures = c.Version, append(slices.Collect(maps.Values(added)), old...)
	return true, h.shelf.putHead(labels[i], p, labels[i].settled)
}
