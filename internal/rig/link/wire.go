package link

// This file decides when bytes arrive over a link that is thin, jittery or lossy.
//
// The proxies carry TCP, so they cannot drop a packet. They hold it back instead, with all
// that follows it, for as long as Linux's TCP takes to send it again: a round trip after
// a later packet has shown the gap, or after a timeout if none follows. They do not shrink
// the sender's window after a loss, as TCP also does, so they flatter bulk transfers.

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	packetBytes = 1448
	// leastTimeout is what TCP adds to a round trip before it resends unprompted.
	leastTimeout = 200 * time.Millisecond
	// lineQueue is how much a thin line holds, in time, before its senders block.
	lineQueue = 20 * time.Millisecond
)

// line is a wire of limited rate, which several connections may share.
type line struct {
	mu     sync.Mutex
	freeAt time.Time
}

// carry returns when the last of some bytes, sent now, will have left the line.
func (l *line) carry(bytes int, mbitPerS float64) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := time.Now(); l.freeAt.Before(now) {
		l.freeAt = now
	}
	l.freeAt = l.freeAt.Add(time.Duration(float64(8*bytes) / mbitPerS * float64(time.Microsecond)))
	return l.freeAt
}

// send draws the fate of some bytes, and blocks while a thin line's queue is full.
func (p *path) send(ctx context.Context, data []byte) chunk {
	p.mu.Lock()
	condition, line := p.condition, p.line
	p.mu.Unlock()
	c := chunk{data: data, sent: time.Now()}
	if condition.MbitPerS > 0 {
		c.sent = line.carry(len(data), condition.MbitPerS)
		if full := time.Until(c.sent) - lineQueue; full > 0 {
			select {
			case <-time.After(full):
			case <-ctx.Done():
			}
		}
	}
	if condition.Jitter > 0 {
		c.sent = c.sent.Add(rand.N(condition.Jitter))
	}
	if condition.Loss > 0 {
		packets := (len(data) + packetBytes - 1) / packetBytes
		c.lost = rand.Float64() >= math.Pow(1-condition.Loss, float64(packets))
	}
	return c
}

// resend returns when a lost chunk is sent again, and the chunk after it if that had to be read.
func (p *path) resend(ctx context.Context, lost chunk, chunks <-chan chunk) (time.Time, *chunk) {
	condition, _ := p.get()
	trip := 2 * condition.Delay
	var next chunk
	select {
	case next = <-chunks:
	default:
		select {
		case next = <-chunks:
		case <-time.After(time.Until(lost.sent.Add(leastTimeout))):
			return lost.sent.Add(leastTimeout + trip), nil
		case <-ctx.Done():
			return lost.sent, nil
		}
	}
	// TCP allows a quarter of a round trip for packets that are only out of order.
	return lost.sent.Add(trip + min(max(next.sent.Sub(lost.sent), trip/4), leastTimeout)), &next
}
