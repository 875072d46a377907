package check

import (
	"bytes"
	"runtime"
	"slices"
	"sync"
)

// postponed holds answers to queries that are still to be read.
type postponed struct {
	mu   sync.Mutex
	room int
	// firsts are first pages. Each of laters must be read after the page before it.
	firsts, laters []*Exchange
}

// Postpone keeps up to so many bytes of queries' answers unread until resume, since
// reading one costs a load generator about as much as asking for it does.
func (r *Recorder) Postpone(room int) (resume func()) {
	p := &r.postponed
	p.mu.Lock()
	defer p.mu.Unlock()
	p.room = room
	return func() {
		p.mu.Lock()
		firsts, laters := p.firsts, p.laters
		p.room, p.firsts, p.laters = 0, nil, nil
		p.mu.Unlock()
		read := func(some []*Exchange) {
			for i, x := range some {
				r.Record(*x)
				some[i] = nil
			}
		}
		var all sync.WaitGroup
		for some := range slices.Chunk(firsts, 1+len(firsts)/runtime.GOMAXPROCS(0)) {
			all.Go(func() { read(some) })
		}
		all.Wait()
		read(laters)
	}
}

// hold copies an exchange, if there is room.
func (p *postponed) hold(x Exchange) bool {
	p.mu.Lock()
	fits := len(x.Answer) < p.room
	if fits {
		p.room -= len(x.Answer)
	}
	p.mu.Unlock()
	if !fits {
		return false
	}
	x.Request, x.Answer = bytes.Clone(x.Request), bytes.Clone(x.Answer)
	list := &p.firsts
	if !isCompact(x.Request) && bytes.Contains(x.Request, []byte(`"page"`)) {
		list = &p.laters
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	*list = append(*list, &x)
	return true
}
