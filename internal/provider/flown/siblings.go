package flown

// This file asks a provider's other nodes for their reports of a flight. The answer to a question
// is an answerHead, and then one run.

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// siblingWait leaves time to answer without a sibling that is frozen.
	siblingWait = 1500 * time.Millisecond
	// maxAnswerBytes is more than local can find.
	maxAnswerBytes = 4 << 20
)

// Network is the mesh's channel for flown tracks.
type Network interface {
	Dial(ctx context.Context, to string) (net.Conn, error)
	Listen(onMessage func(from, provider string, message []byte), onDown func(peer string), onStream func(from string, conn net.Conn))
}

type answerHead struct {
	Whole bool
	Bytes uint32
}

func (k *Keeper) serve(_ string, conn net.Conn) {
	defer conn.Close()
	ctx, cancel := context.WithTimeout(context.Background(), siblingWait)
	defer cancel()
	var q question
	if conn.SetDeadline(time.Now().Add(siblingWait)) != nil || binary.Read(conn, le, &q) != nil {
		return
	}
	found, whole := k.local(ctx, q)
	var all run
	for _, s := range found {
		all.append(s)
	}
	if binary.Write(conn, le, answerHead{whole, uint32(len(all.encoded))}) == nil && len(found) > 0 {
		_, _ = conn.Write(all.encoded) // The sibling says that it has not heard.
	}
}

func (k *Keeper) ask(ctx context.Context, node string, q question) (found []sample, whole bool) {
	ctx, cancel := context.WithTimeout(ctx, siblingWait)
	defer cancel()
	if node == k.config.Node {
		return k.local(ctx, q)
	}
	conn, err := k.config.Network.Dial(ctx, node)
	if err != nil {
		return nil, false
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	var head answerHead
	if binary.Write(conn, le, q) != nil || binary.Read(conn, le, &head) != nil || head.Bytes > maxAnswerBytes {
		return nil, false
	}
	encoded := make([]byte, head.Bytes)
	if _, err := io.ReadFull(conn, encoded); err != nil {
		return nil, false
	}
	return slices.Collect(samplesIn(encoded)), head.Whole
}

// gather returns the reports that any of the provider's nodes has, in order and each once, and the nodes that
// could not give all of theirs. full says that some node has more than an answer may.
func (k *Keeper) gather(ctx context.Context, q question) (all []sample, unheard []string, full bool) {
	nodes := []string{k.config.Node}
	if p := k.config.Index.Charter().Provider(k.config.Provider); p != nil {
		for _, n := range p.Nodes {
			nodes = append(nodes, n.Name)
		}
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, node := range slices.Compact(slices.Sorted(slices.Values(nodes))) {
		asking.Go(func() {
			found, whole := k.ask(ctx, node, q)
			mu.Lock()
			defer mu.Unlock()
			if all, full = append(all, found...), full || len(found) > MaxReports; !whole {
				unheard = append(unheard, node)
			}
		})
	}
	asking.Wait()
	slices.Sort(unheard)
	slices.SortFunc(all, func(a, b sample) int { return slices.Compare(a[:], b[:]) })
	return slices.Compact(all), unheard, full
}
