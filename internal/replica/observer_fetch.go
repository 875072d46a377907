package replica

// This file fetches an observer's entries and snapshots. Parties take turns, so a liar
// that sends rubbish, nothing or a trickle costs one turn in each round.

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/host"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
)

const (
	pullEvery = 100 * time.Millisecond
	// A source is kept for sourceTurn, and after that for as long as the observer is at most keepsUpWithin behind.
	sourceTurn, keepsUpWithin = 5 * time.Second, 3 * time.Second
	// A snapshot is taken in turns too, each going on from the party's last: see host/turns.go.
	snapshotTurn, snapshotLeadBytes = 10 * time.Second, 512 << 20
	// maxUnvouchedBytes bounds the entries that wait for a checkpoint. Past it, the observer tries a snapshot.
	maxUnvouchedBytes = 128 << 20
	// maxEntryBytes is the largest message between nodes, and maxCheckpointBytes has room for the largest pool's signatures.
	maxEntryBytes, maxCheckpointBytes = 16 << 20, 32 << 10
)

var (
	errCompacted = errors.New("the source has those entries only in its snapshot")
	errUnable    = errors.New("the source cannot answer")
	errTooMuch   = errors.New("the source has sent too much that no majority signed")
)

// source is a connection to one node.
type source struct {
	*stream
	in *bufio.Reader
}

func (o *Observer) dial(ctx context.Context, node string) (source, error) {
	conn, err := o.cfg.Dial(ctx, node)
	if err != nil {
		return source{}, err
	}
	s := newStream(ctx, conn)
	return source{s, bufio.NewReaderSize(s, 64<<10)}, nil
}

func (s source) put(q observerQuestion) error {
	s.allow(streamPatience)
	return binary.Write(s, binary.BigEndian, q)
}

func (s source) ask(q observerQuestion) (a observerAnswer, err error) {
	if err = s.put(q); err == nil {
		err = binary.Read(s.in, binary.BigEndian, &a)
	}
	switch {
	case err != nil, a.Finding == answered:
		return a, err
	case a.Finding == compacted:
		return a, errCompacted
	case a.Finding == otherBranch:
		return a, host.ErrOtherBranch
	}
	return a, errUnable
}

func (s source) read(m interface{ UnmarshalVT([]byte) error }, maxBytes uint64) error {
	size, err := binary.ReadUvarint(s.in)
	if err != nil {
		return err
	} else if size > maxBytes {
		return errTooMuch
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(s.in, data); err != nil {
		return err
	}
	return m.UnmarshalVT(data)
}

func rest(ctx context.Context, d time.Duration) (goOn bool) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// follow gives each party its turn, until ctx ends.
func (o *Observer) follow(ctx context.Context) error {
	// stuck says that the last source had entries, but none that could be used.
	stuck, chosen := false, map[string]int{}
	for turn := rand.IntN(1 << 20); rest(ctx, pullEvery); turn++ {
		roster := o.sources()
		party := roster.Parties[turn%len(roster.Parties)]
		node := spareNode(party, chosen[party.ID])
		var err error
		if stuck {
			err = o.takeSnapshot(ctx, roster, party.ID, node)
		}
		if errors.Is(err, core.ErrUnfinished) { // The same node goes on at the party's next turn.
			continue
		}
		if !errors.Is(err, errCopy) {
			stuck, err = o.pull(ctx, party.ID, node, stuck && err != nil)
		}
		if errors.Is(err, errCopy) || errors.Is(err, errDiverged) {
			return err
		}
		o.cfg.Logger.Debug("leaving a source", "source", node, "why", err)
		chosen[party.ID]++
		if len(o.disowning) >= oneHonest(roster) {
			if err := o.startAgain(Alarm{Kind: core.AlarmUndone, Message: "the pool has dropped entries that a majority had signed, so the copy is being fetched again"}); err != nil {
				return err
			}
		}
	}
	return nil
}

// spareNode counts through a party's nodes from the last, since the first starts with the seat.
func spareNode(p Party, try int) string { return p.Nodes[len(p.Nodes)-1-try%len(p.Nodes)].Name }

func (o *Observer) takeSnapshot(ctx context.Context, roster *Roster, party, node string) error {
	ctx, cancel := context.WithTimeout(ctx, snapshotTurn)
	defer cancel()
	s, err := o.dial(ctx, node)
	if err != nil {
		return err
	}
	defer s.Close()
	f := core.Fetch{Peer: node, Party: party, Signers: roster, After: o.host.Ledger.View().Applied.Index, MaxBytes: snapshotLeadBytes}
	q := o.host.Question(f)
	if err := s.put(observerQuestion{Wants: wantsSnapshot, At: q.Begun, SkipBytes: q.SkipBytes}); err != nil {
		return err
	}
	o.certifiedThrough.Store(min(o.certifiedThrough.Load(), o.cfg.Position()))
	view, err := o.host.Install(s.in, f)
	if errors.Is(err, host.ErrUnsaved) {
		return fmt.Errorf("%w: %w", errCopy, err)
	} else if err != nil {
		return err
	}
	o.state.Commit = view.Applied.Index
	if err := o.host.Write([]core.Write{{State: o.state, Restart: true, RestartAfter: view.Applied.Index}}); err != nil {
		return fmt.Errorf("%w: %w", errCopy, err)
	}
	o.cfg.Logger.Info("fetched a snapshot, and takes what came before it on a majority's signatures", "from", node, "entry", view.Applied.Index)
	clear(o.disowning)
	o.publish()
	return nil
}

// pull is one turn at the log. It returns whether the observer is stuck, which a source that sends nothing does not change.
func (o *Observer) pull(ctx context.Context, party, node string, wasStuck bool) (stuck bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for wait := sourceTurn; rest(ctx, wait) && now()-o.fresh.asOf() < keepsUpWithin; {
			wait = pullEvery
		}
	}()
	s, err := o.dial(ctx, node)
	if err != nil {
		return wasStuck, err
	}
	defer s.Close()
	began := o.host.Ledger.View().Applied
	u := unvouched{Observer: o, end: began}
	for more := true; err == nil && (more || rest(ctx, pullEvery)); {
		more, err = u.extend(s)
	}
	switch {
	case errors.Is(err, errCompacted):
		return true, err
	case errors.Is(err, host.ErrOtherBranch) && len(u.entries) == 0:
		o.disowning[party] = true
	}
	return o.host.Ledger.View().Applied == began && (wasStuck || len(u.entries) > 0), err
}

// unvouched is the entries that one source has sent beyond the applied ones.
type unvouched struct {
	*Observer
	entries   []*ledger.Entry
	end       ledger.Point
	sizeBytes int
}

// extend asks once for more entries, and accepts as many as it can. more says that the answer was a long one.
func (u *unvouched) extend(s source) (more bool, err error) {
	answer, err := s.ask(observerQuestion{Wants: wantsEntries, At: u.end})
	newest, sentBytes := new(wire.Certificate), 0
	if err == nil {
		err = s.read(newest, maxCheckpointBytes)
	}
	for ; err == nil && answer.Entries > 0; answer.Entries-- {
		var sent wire.Entry
		if err = s.read(&sent, maxEntryBytes); err == nil {
			sentBytes += len(sent.Data)
			err = u.add(ledger.NewEntry(u.end, sent.Term, uint8(sent.Kind), sent.Data))
		}
	}
	if err != nil {
		return false, err
	}
	return sentBytes > pullBytes/4, u.settle(newest)
}

func (u *unvouched) add(e *ledger.Entry) error {
	u.entries, u.end, u.sizeBytes = append(u.entries, e), e.Point, u.sizeBytes+e.SizeBytes()
	if u.sizeBytes > maxUnvouchedBytes {
		return errTooMuch
	}
	var payload wire.Payload
	if e.Kind == ledger.KindPayload && len(e.Data) <= maxCheckpointBytes {
		_ = payload.UnmarshalVT(e.Data) // Whatever certificate it yields must prove itself.
	}
	return u.settle(payload.GetCheckpoint().GetPrevious())
}

// settle accepts the entries up to a certificate's, if it names one of them and a majority has signed it. It may be nil.
func (u *unvouched) settle(cert *wire.Certificate) error {
	at := ledger.PointOf(cert.GetPoint())
	later := u.end.Index - at.Index // An index past the end wraps round.
	if later >= uint64(len(u.entries)) {
		return nil
	}
	signed := u.entries[:len(u.entries)-int(later)]
	if signed[len(signed)-1].Point != at {
		return nil
	}
	v := u.vouch(cert)
	if v == nil {
		return nil
	}
	u.entries = u.entries[len(signed):]
	for _, e := range signed {
		u.sizeBytes -= e.SizeBytes()
	}
	return u.accept(signed, v)
}
