package web

// This file bounds the open connections, so that clients cannot take the memory or the
// file descriptors that a node's logs need. At a bound, a new connection replaces one
// that is less likely to be missed. A request with a credential is never cut off for it.

import (
	"container/list"
	"math"
	"net/http"
	"sync"
	"syscall"
	"time"
)

const (
	maxConnections = 1 << 15
	// maxStrangers bounds the connections that have shown no credential within strangerGrace.
	maxStrangers, strangerGrace = 1024, time.Second
	// idleSample is how many connections are compared to find one that has long been idle.
	idleSample = 256
	// busy stands for the time at which a connection fell idle while it serves a request.
	busy = math.MaxInt64
)

// crowd is a server's open connections. Each is either a stranger or known.
type crowd struct {
	limit int

	mu        sync.Mutex
	strangers list.List // of *conn, oldest first
	known     map[*conn]struct{}
}

// connectionLimit leaves half of the process's file descriptors for other uses.
func connectionLimit() int {
	files := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // It fails only for an unknown resource.
	return int(min(files.Cur/2, maxConnections))
}

// add takes in a new connection. It returns those to close, among which may be the new one.
func (w *crowd) add(c *conn) (unwanted []*conn) {
	w.mu.Lock()
	defer w.mu.Unlock()
	c.opened, c.stranger = time.Now(), w.strangers.PushBack(c)
	for victim := w.victim(); victim != nil; victim = w.victim() {
		w.drop(victim)
		unwanted = append(unwanted, victim)
	}
	return unwanted
}

// victim returns a connection to close, or nil if there is room for all.
func (w *crowd) victim() *conn {
	strangers := w.strangers.Len()
	if strangers == 0 {
		return nil
	}
	oldest := w.strangers.Front().Value.(*conn)
	if strangers > maxStrangers && time.Since(oldest.opened) > strangerGrace {
		return oldest
	}
	if strangers+len(w.known) <= w.limit {
		return nil
	}
	if strangers > w.limit/4 {
		return oldest
	}
	victim, since, seen := oldest, int64(busy), 0
	for c := range w.known { // A map is walked from a random place.
		if idle := c.idleSince.Load(); idle < since {
			victim, since = c, idle
		}
		seen++
		if seen >= idleSample && victim != oldest {
			break
		}
	}
	return victim
}

func (w *crowd) remove(c *conn) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.drop(c)
}

// drop needs w.mu.
func (w *crowd) drop(c *conn) {
	w.strangers.Remove(c.stranger) // It ignores an element that has been removed.
	delete(w.known, c)
	c.dropped = true
}

// Trust notes that the request that w answers has shown a valid credential.
func Trust(w http.ResponseWriter) {
	own, ok := w.(*writer)
	if !ok || own.conn.trusted {
		return
	}
	c := own.conn
	c.trusted = true
	c.crowd.mu.Lock()
	defer c.crowd.mu.Unlock()
	if !c.dropped {
		c.crowd.strangers.Remove(c.stranger)
		c.crowd.known[c] = struct{}{}
	}
}
