// Package tracks keeps where each of a provider's drones reported that it was.
//
// A large provider hears 33,000 reports a second, and its book also holds what a clearance waits for. So a report
// only joins a buffer (this file). Once a minute that is thinned to a piece of a few points (piece.go), which goes into the
// book (save.go). The book then copies it, backs it up and restores it like any other record.
//
// Every node hears the reports, and holds its pieces until the book has them. When a node returns, the others save what
// it lacks (siblings.go). Those messages may be dropped, so the node that takes a report, at any provider, also keeps
// it on disk (spool.go) and offers it again (courier.go) until the book of the flight's provider has it (absorb.go).
//
// No node can know that a drone was silent, since a report may have gone to a rival that is out of reach. So every gap
// says only that nothing is recorded. A node also saves which times it has listened through (listened.go), so that a
// search can name the times in which the provider kept no tracks, and no leg is drawn across one.
package tracks

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/logs"
	"github.com/airpact/airpact/internal/provider/lookup"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/provider/timeline"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// firstVersion is the pool version from which a book holds tracks.
	firstVersion = 6
	pieceMS      = 60_000
	// settleMS is how long after a piece's end a report must be dated before that piece is sealed. Nodes hear reports in different orders.
	settleMS = 2_000
	// patience is how long a buffer waits for such a report.
	patience = 75 * time.Second
	// maxReports bounds a buffer. It is 25 a second.
	maxReports = 1900
	// shardCount keeps each look at the buffers from holding up reports for long.
	shardCount = 64
)

// Config is what a Keeper works with.
type Config struct {
	Proposer  *attempts.Proposer
	Book      *book.Book
	Logs      *logs.Pair
	Flights   *lookup.Finder
	Timelines *timeline.Keeper
	// BookIsOpen is false while a restore could drop what is written.
	BookIsOpen func() bool
	// Node is this node's name in the charter.
	Node    string
	Network Network
	// Disk and Folder are where the node keeps the reports that it has taken. With no Disk, those last only as long as the Keeper.
	Disk   vfs.FS
	Folder string
}

// Keeper keeps and reads tracks at one node. It is safe for concurrent use.
type Keeper struct {
	config  Config
	book    *book.Book
	records records.Store
	shards  [shardCount]shard
	courier *courier

	// saving is held through a turn of saving.
	saving chan struct{}
	// mu guards the rest. It is taken before a shard's, so a report is always found in a buffer or a piece.
	mu sync.Mutex
	// unsaved are the pieces that the book may lack, oldest first.
	unsaved      []sealed
	unsavedBytes int
	listening
}

type shard struct {
	mu      sync.Mutex
	buffers map[stream]*buffer
}

// stream names a buffer. Unverified reports have their own, so that a thief with a replaced pass cannot crowd out the drone's.
type stream struct {
	flight     index.ID
	unverified bool
}

// buffer has a flight's reports that are in no piece yet. It is never empty.
type buffer struct {
	reports []point
	// earliestMS and latestMS are their dates. cutMS is the end of the next piece.
	earliestMS, latestMS, cutMS int64
	// turns counts the turns of saving since its first report came.
	turns int
	// follows says that a piece has just been cut from it. A late report then waits for the next, so that it cannot make one each turn.
	follows bool
	crowded bool
}

// New returns a Keeper, which saves nothing before Start.
func New(c Config) *Keeper {
	k := &Keeper{config: c, book: c.Book, records: records.Store{Book: c.Book}, saving: make(chan struct{}, 1)}
	for i := range k.shards {
		k.shards[i].buffers = map[stream]*buffer{}
	}
	k.courier = newCourier(c, k)
	return k
}

func (k *Keeper) shardOf(id index.ID) *shard { return &k.shards[id[0]%shardCount] }

// Hear takes a report of one of the provider's flights. It never waits for a log or a disk.
func (k *Keeper) Hear(id index.ID, r index.Report) { k.hear(id, pointOf(r)) }

func pointOf(r index.Report) point {
	return point{
		ms: r.Time / 1000, lng: int32(math.Round(r.Point.Lng * unitsPerDegree)), lat: int32(math.Round(r.Point.Lat * unitsPerDegree)),
		alt: int32(math.Round(r.AltitudeM * 10)), source: r.Source, onGround: r.OnGround,
	}
}

func (k *Keeper) hear(id index.ID, p point) {
	s, name := k.shardOf(id), stream{id, p.unverified}
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.buffers[name]
	if b == nil {
		b = &buffer{reports: make([]point, 0, 64), earliestMS: p.ms, cutMS: cutAfter(id, p.ms)}
		s.buffers[name] = b
	}
	b.earliestMS, b.latestMS = min(b.earliestMS, p.ms), max(b.latestMS, p.ms)
	if !b.follows {
		b.cutMS = min(b.cutMS, cutAfter(id, p.ms))
	}
	if len(b.reports) == maxReports { // The latest stays, so that the piece spans what is lost.
		b.reports, b.crowded = b.reports[:maxReports-1], true
	}
	b.reports = append(b.reports, p)
}

// cutAfter returns the first end of a piece after a time. Flights' pieces end at different seconds, to spread the work.
func cutAfter(id index.ID, ms int64) int64 {
	phase := (int64(id[1])<<8 | int64(id[2])) % pieceMS
	return (ms-phase)/pieceMS*pieceMS + pieceMS + phase
}

// take removes the reports that are due for a piece. It goes by their dates where it can, so that all nodes make the same piece.
func (b *buffer) take(id index.ID, all bool) (due []point, crowded bool) {
	b.turns++
	switch {
	case all, b.turns > int(patience/turnInterval):
		due, b.reports = b.reports, nil
		return due, b.crowded
	case b.latestMS < b.cutMS+settleMS:
		return nil, false
	}
	due = slices.DeleteFunc(slices.Clone(b.reports), func(p point) bool { return p.ms >= b.cutMS })
	rest := slices.DeleteFunc(b.reports, func(p point) bool { return p.ms < b.cutMS })
	crowded, *b = b.crowded, buffer{reports: rest, earliestMS: b.latestMS, latestMS: b.latestMS, follows: true}
	for _, p := range rest {
		b.earliestMS = min(b.earliestMS, p.ms)
	}
	b.cutMS = cutAfter(id, b.earliestMS)
	return due, crowded
}

func (p point) place() geo.LngLat {
	return geo.LngLat{Lng: float64(p.lng) / unitsPerDegree, Lat: float64(p.lat) / unitsPerDegree}
}
