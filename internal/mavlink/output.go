package mavlink

import "time"

// backlog is how many pieces of news may wait for a blocked output. Further ones are dropped.
const backlog = 4096

// output passes news on from a goroutine of its own. A paused terminal or a full pipe must not hold up reports and warnings.
type output struct {
	waiting chan [2]string // A flight's id, and its news.
	done    chan struct{}
}

func newOutput(say func(flight, news string)) *output {
	o := &output{waiting: make(chan [2]string, backlog), done: make(chan struct{})}
	go func() {
		defer close(o.done)
		for line := range o.waiting {
			say(line[0], line[1])
		}
	}()
	return o
}

func (o *output) say(flight, news string) {
	select {
	case o.waiting <- [2]string{flight, news}:
	default:
	}
}

// close waits a while for the news that is left.
func (o *output) close() {
	close(o.waiting)
	select {
	case <-o.done:
	case <-time.After(patience):
	}
}
