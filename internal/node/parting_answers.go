package node

// This file tells whoever asks which providers this node's pool lists. See parting.go.

import (
	"context"
	"encoding/json"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/airpact/airpact/internal/rules/charter"
)

// freshRead returns the log's charter, once that shows all that was acknowledged before the call. With an error it is stale, or nil.
type freshRead func(context.Context) (*charter.Charter, error)

// descent follows the list of providers in an answer, as a second JSON value. Earlier releases neither send nor read it.
type descent struct {
	// IsSuccessor says that the pool asks providers which it has left behind.
	IsSuccessor bool       `json:"successor,omitempty"`
	Keys        keyHistory `json:"keys,omitempty"`
}

// answerParting sends the ids of the pool's providers and then a descent, or else nothing. dir is the node's folder.
func answerParting(ctx context.Context, conn net.Conn, fresh freshRead, dir string) {
	defer conn.Close()
	c, err := fresh(ctx)
	if err != nil || conn.SetDeadline(time.Now().Add(changesTimeout(c))) != nil {
		return
	}
	if encoder := json.NewEncoder(conn); encoder.Encode(idsOf(c)) == nil {
		_ = encoder.Encode(descent{len(leftBehind(c)) > 0, readKeyHistory(dir)}) // The asker asks again.
	}
}

func idsOf(c *charter.Charter) (ids []string) {
	for _, provider := range c.Providers {
		ids = append(ids, provider.ID)
	}
	return ids
}

// sharedOnceASecond has all callers share the next read to begin, since a read may go through the log.
// A ration would not do: outsiders have no names, so a liar could use up the honest ones' share.
func (fresh freshRead) sharedOnceASecond() freshRead {
	type read struct {
		done    chan struct{}
		charter *charter.Charter
		err     error
	}
	var next atomic.Pointer[read]
	pace := rate.NewLimiter(1, 1)
	return func(ctx context.Context) (*charter.Charter, error) {
		own := &read{done: make(chan struct{})}
		for !next.CompareAndSwap(nil, own) {
			if other := next.Load(); other != nil {
				<-other.done
				return other.charter, other.err
			}
		}
		defer close(own.done)
		_ = pace.Wait(ctx) // The read fails too if ctx has ended.
		next.Store(nil)
		ctx, cancel := context.WithTimeout(ctx, changesWait)
		defer cancel()
		own.charter, own.err = fresh(ctx)
		return own.charter, own.err
	}
}
