// Package crew does lists of short jobs on few goroutines.
//
// Giving each of thirty jobs a goroutine wakes as many threads as are idle, and each job then runs
// on a processor whose cache knows nothing of it. One worker that does them in a row takes half the time.
//
// But a job may turn out to wait, or to be long, and the rest must not stand behind it. So such a job
// calls [Worker.Leave]: it keeps its goroutine, and another takes over the list. Nothing rests on
// its doing so. Whatever is still on a list after a few milliseconds gets a goroutine of its own.
// So a backlog never stands here, where it would be served without regard to whose it is.
//
// See journal/parked-calls.md.
package crew

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// jobsEach is how many of a list's jobs there are for each of its workers.
	jobsEach = 24
	// patience is how long a job may stand on a list. If no worker is there to notice, it may be twice that.
	patience = 3 * time.Millisecond
	// maxIdle goroutines are kept, since a new one must grow its stack again.
	maxIdle = 1024
)

// Job is one piece of work.
type Job func(*Worker)

type list struct {
	jobs  []Job
	taken atomic.Int64 // may be more than there are
	made  time.Time
}

// take returns the next job, or nil.
func (l *list) take() Job {
	if i := l.taken.Add(1) - 1; i < int64(len(l.jobs)) {
		return l.jobs[i]
	}
	return nil
}

func (l *list) empty() bool { return l.taken.Load() >= int64(len(l.jobs)) }

// Worker is one goroutine's work on one list.
type Worker struct {
	crew *crew
	list *list
	left atomic.Bool
	next []Job
}

// Leave has another goroutine take over the list, before the present job waits or does long work.
// Any goroutine may call it, at any time and more than once, also on a nil Worker.
func (w *Worker) Leave() {
	if w != nil && !w.left.Swap(true) && !w.list.empty() {
		w.crew.start(w.list)
	}
}

// Next leaves the list for a new one, which this goroutine begins once its present job returns.
// Only that job may call it, and only once.
func (w *Worker) Next(jobs []Job) {
	w.Leave()
	w.next = jobs
}

// Go does a job on another goroutine.
func Go(job Job) { shared.alone(job) }

// shared is the process's crew.
var shared crew

type crew struct {
	mu sync.Mutex
	// idle holds what each resting goroutine waits on. The last has the warmest stack.
	idle []chan *list
	// watched holds the lists that may yet have jobs. While it has any, the timer is set.
	watched []*list
	timer   *time.Timer
}

func (c *crew) alone(job Job) { c.start(&list{jobs: []Job{job}}) }

// start adds a worker to a list.
func (c *crew) start(l *list) {
	c.mu.Lock()
	last := len(c.idle) - 1
	if last < 0 {
		c.mu.Unlock()
		go c.live(l)
		return
	}
	resting := c.idle[last]
	c.idle = c.idle[:last]
	c.mu.Unlock()
	resting <- l
}

// live is the life of a goroutine.
func (c *crew) live(l *list) {
	called := make(chan *list, 1)
	for l != nil {
		if next := c.work(l); len(next) > 0 {
			l = c.open(next)
		} else {
			l = c.rest(called)
		}
	}
}

// work does a list's jobs until there are none or one leaves, and returns what that one gave to Next.
func (c *crew) work(l *list) []Job {
	w := &Worker{crew: c, list: l}
	for job := l.take(); job != nil; job = l.take() {
		if !l.empty() && time.Since(l.made) >= patience {
			c.scatter(l)
		}
		if job(w); w.left.Load() {
			break
		}
	}
	return w.next
}

// rest waits for a list, unless enough goroutines do.
func (c *crew) rest(called chan *list) *list {
	c.mu.Lock()
	if len(c.idle) >= maxIdle {
		c.mu.Unlock()
		return nil
	}
	c.idle = append(c.idle, called)
	c.mu.Unlock()
	return <-called
}

// open makes a list for its first worker, and starts any others.
func (c *crew) open(jobs []Job) *list {
	l := &list{jobs: jobs, made: time.Now()}
	if len(jobs) > 1 {
		c.watch(l)
	}
	for range (len(jobs) - 1) / jobsEach {
		c.start(l)
	}
	return l
}

// scatter gives each job that is left a goroutine of its own.
func (c *crew) scatter(l *list) {
	for job := l.take(); job != nil; job = l.take() {
		c.alone(job)
	}
}

// watch has a list looked at. All lists share a timer, since setting one may wake a thread.
func (c *crew) watch(l *list) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.watched = append(c.watched, l)
	switch {
	case c.timer == nil:
		c.timer = time.AfterFunc(patience, c.look)
	case len(c.watched) == 1:
		c.timer.Reset(patience)
	}
}

// look scatters the lists whose workers are held up.
func (c *crew) look() {
	var late []*list
	c.mu.Lock()
	c.watched = slices.DeleteFunc(c.watched, func(l *list) bool {
		if time.Since(l.made) < patience {
			return false // Even an empty one keeps the timer going, which spares the next list setting it.
		}
		if !l.empty() {
			late = append(late, l)
		}
		return true
	})
	if len(c.watched) > 0 {
		c.timer.Reset(patience)
	}
	c.mu.Unlock()
	for _, l := range late {
		c.scatter(l)
	}
}
