package history

// This file takes a node's unsigned pages into a successor.
//
// A pool that ends has usually run on a bare majority first, so its last pages are drafts. Those count only while they
// are listed beside the node's own snapshot (carry.go), and a successor starts from a snapshot that no node has made.

import (
	"errors"
	"sync"

	"github.com/airpact/airpact/internal/rules/index"
)

// Inherit cuts pages into a stopped node's folder, while x replays the logs that lead to a successor.
// The next snapshot of x lists them all for the node. failed then says whether any could not be saved.
func Inherit(dir string, x *index.Index) (failed func() error) {
	var (
		mu       sync.Mutex
		failures error
	)
	h := newHistory(Config{Dir: dir, Index: x})
	h.cutter.oneLineage = true
	h.onFailure = func(err error) {
		mu.Lock()
		defer mu.Unlock()
		failures = errors.Join(failures, err)
	}
	x.Observe(&h.cutter)
	return func() error {
		mu.Lock()
		defer mu.Unlock()
		return failures
	}
}
