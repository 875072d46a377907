// Package flown keeps the reports of a provider's flights, so that it can say afterwards where each flew.
//
// A flight has hundreds of reports, so in the book's log they would delay every
// clearance's details. They need no order either, and each already goes to all the provider's nodes.
// So each node gathers what it hears, and writes one file of its own every few seconds (shelf.go). A read
// merges this node's reports with its siblings' (siblings.go), and says where none has any (track.go).
package flown

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	saveEvery = 10 * time.Second
	// A report that is under closestUS from the one before is kept only if its verdict differs.
	closestUS = int64(50 * time.Millisecond / time.Microsecond)
	// maxRunBytes bounds one flight's part of a file. It has room for a minute's backlog at the closest spacing.
	maxRunBytes = 32 << 10
	hourUS      = int64(time.Hour / time.Microsecond)
)

// Config is what a Keeper is made from.
type Config struct {
	Provider, Node, Dir string
	Index               *index.Index
	// Network must reach only the provider's own nodes.
	Network   Network
	Retention func() time.Duration
	Logger    *slog.Logger
}

// Keeper is one node's store of reports. It is safe for concurrent use.
type Keeper struct {
	config Config
	shelf  shelf
	// reading keeps reads to one processor.
	reading *semaphore.Weighted

	mu sync.Mutex
	// A report is in gathering, then in saving, and then on the shelf. saving is never changed, only replaced.
	gathering, saving batch
}

// batch has reports by the hour of their dates, and then by flight.
type batch map[int64]map[index.ID]*run

// New returns a Keeper, which writes nothing before Run.
func New(config Config) *Keeper {
	k := &Keeper{config: config, shelf: shelf{dir: config.Dir}, gathering: batch{}, reading: semaphore.NewWeighted(1)}
	config.Network.Listen(nil, nil, k.serve)
	return k
}

// Note keeps a report, if the flight is this provider's own. It never waits for the disk.
func (k *Keeper) Note(e *index.Entry, at provider.Position) {
	if e.Owner != k.config.Provider {
		return
	}
	s, hour := sampleOf(at), at.Time/hourUS
	k.mu.Lock()
	defer k.mu.Unlock()
	flights := k.gathering[hour]
	if flights == nil {
		flights = map[index.ID]*run{}
		k.gathering[hour] = flights
	}
	r := flights[e.ID]
	if r == nil {
		r = newRun(at.Time)
		flights[e.ID] = r
	}
	r.add(s)
}

// Run saves reports and removes old ones. It saves once more when ctx ends. Nothing here can stop the node.
func (k *Keeper) Run(ctx context.Context) {
	const savesBetweenPrunings = 30
	for turn := 0; ctx.Err() == nil; turn++ {
		attempts.Pause(ctx, saveEvery)
		k.save()
		if turn%savesBetweenPrunings == 0 && ctx.Err() == nil {
			k.prune()
		}
	}
	k.save()
}

func (k *Keeper) save() {
	k.mu.Lock()
	due := k.gathering
	k.gathering, k.saving = batch{}, due
	k.mu.Unlock()
	for hour, flights := range due {
		k.warn(k.shelf.put(hour, flights))
	}
	k.mu.Lock()
	k.saving = nil
	k.mu.Unlock()
}

func (k *Keeper) prune() {
	early, err := k.shelf.prune(k.config.Index.Now(), k.config.Retention(), k.shelf.room())
	if k.warn(err); early > 0 {
		k.config.Logger.Warn("flown tracks take more of the disk than is free, so the oldest go early", "hours", early)
	}
}

func (k *Keeper) warn(err error) {
	if err != nil {
		k.config.Logger.Warn("cannot keep some flown tracks; this node's siblings may have them", "error", err)
	}
}

// question asks for a flight's reports in a period. It is also what a sibling is sent.
type question struct {
	Flight      index.ID
	From, Until int64
}

// local returns this node's reports, in no order and perhaps twice, and whether it could read all its files.
// It stops once it has more than an answer may.
func (k *Keeper) local(ctx context.Context, q question) (found []sample, whole bool) {
	if k.reading.Acquire(ctx, 1) != nil {
		return nil, false
	}
	defer k.reading.Release(1)
	take := func(encoded []byte) bool {
		for s := range samplesIn(encoded) {
			if q.From <= s[dated] && s[dated] < q.Until {
				found = append(found, s)
			}
		}
		return len(found) <= MaxReports && ctx.Err() == nil
	}
	var held [][]byte
	k.mu.Lock()
	for _, b := range []batch{k.gathering, k.saving} {
		for _, flights := range b {
			if r := flights[q.Flight]; r != nil {
				held = append(held, r.encoded) // It is only ever appended to.
			}
		}
	}
	k.mu.Unlock()
	for _, encoded := range held {
		take(encoded)
	}
	err := k.shelf.visit(q, take)
	k.warn(err)
	return found, err == nil && ctx.Err() == nil
}
