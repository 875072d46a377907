package provider

// This file wires a Provider together.

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/backup"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/conformity"
	"github.com/airpact/airpact/internal/provider/logs"
	"github.com/airpact/airpact/internal/provider/lookup"
	"github.com/airpact/airpact/internal/provider/news"
	"github.com/airpact/airpact/internal/provider/passes"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/provider/reports"
	"github.com/airpact/airpact/internal/provider/seals"
	"github.com/airpact/airpact/internal/provider/secret"
	"github.com/airpact/airpact/internal/provider/stops"
	"github.com/airpact/airpact/internal/provider/timeline"
	"github.com/airpact/airpact/internal/provider/tracks"
	"github.com/airpact/airpact/internal/provider/undone"
	"github.com/airpact/airpact/internal/provider/usage"
	"github.com/airpact/airpact/internal/provider/webhooks"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// defaultRetention is how long a closed flight's records are kept.
const defaultRetention = 30 * 24 * time.Hour

// DefaultTombstoneGrace outlasts a request, at a node whose book lags by as much as a slow disk can make it.
const DefaultTombstoneGrace = 10 * time.Second

// Log is the part of the index's replica that a Provider uses.
type Log interface {
	attempts.Log
	Submit(command []byte, class replica.Class) (replica.Pending, error)
	Status() replica.Status
	// IsCertified and AwaitCertified take a cursor of the index.
	IsCertified(cursor uint64) bool
	AwaitCertified(ctx context.Context, cursor uint64) error
}

// Config describes a provider at one of its nodes.
type Config struct {
	// ID is the provider's id in the charter, and Node this node's name there.
	ID, Node string
	// Key is the node's key in the charter. It signs the passes of flights that an earlier release activated.
	Key ed25519.PrivateKey
	// Secret and Credentials are checked against the book. A credential may be given as its hash.
	Secret      []byte
	Credentials client.PoolCredentials
	// Rotated, if set, is told the hash that has replaced one of Credentials.
	Rotated func(role, hash string)
	// Folder, if set, is where the node keeps what must outlast its book: see package access.
	Folder string
	// Cuts, if set, are that folder's, and the book's log uses them.
	Cuts *access.Cuts
	// Revocations, if set, are that folder's too.
	Revocations *access.Revocations
	// ReplacesABook says that the provider has lost an earlier book, so that an empty one must wait for a restore.
	ReplacesABook bool
	// FirstVersion is the pool version in force as the node starts. A new book reaches that before it serves anyone.
	FirstVersion versions.Pool
	// Log feeds Index.
	Index   *index.Index
	Log     Log
	Book    *book.Book
	Steps   *timeline.Steps
	Network reports.Network
	// TrackNetwork, TrackDisk and TrackFolder are those of tracks.Config.
	TrackNetwork tracks.Network
	TrackDisk    vfs.FS
	TrackFolder  string
	// ListStored, if set, is backup.Provider.Stored.
	ListStored func(context.Context) (*backup.Listing, error)
	// WebhookTransport, if set, stands in for the network between this node and operators' receivers.
	WebhookTransport http.RoundTripper
	// Synced reports whether a time daemon has set the node's clock. It may be nil.
	Synced func() bool
	// Now is the node's clock.
	Now    func() time.Time
	Logger *slog.Logger
	// Retention defaults to defaultRetention.
	Retention time.Duration
	// TombstoneGrace is how long the index keeps a closed flight after it is archived. Zero means DefaultTombstoneGrace, and less means none.
	TombstoneGrace time.Duration
}

// Caller is whoever showed a valid credential.
type Caller = access.Caller

// Provider is safe for concurrent use.
type Provider struct {
	// Pair has the barriers, and writes the book. The provider's parts share it.
	*logs.Pair
	// Access says who may call, and with what rights.
	Access *access.Gate
	// Writes sees each write through the pool's log.
	Writes *writes.Writer
	// Undone says how far an answer can be relied on, and flags what the pool has undone.
	Undone *undone.Keeper
	// Passes gives out and checks the passes with which drones report.
	Passes *passes.Checker
	// Reports takes drones' positions.
	Reports *reports.Desk
	// Usage keeps each operator within its limits.
	Usage *usage.Meter
	// Stops refuse activations in an area.
	Stops stops.List
	// News tells operators where their flights stand.
	News *news.Room
	// Timelines keeps each flight's steps.
	Timelines *timeline.Keeper
	// Tracks keeps where each flight's drone was.
	Tracks *tracks.Keeper
	// Conformity adds up each operator's time in each state.
	Conformity *conformity.Ledger
	// Webhooks posts flights' states and flags to their operators' servers.
	Webhooks *webhooks.Service
	// Backups saves and restores the book, and says whether that is open.
	Backups *backup.Keeper

	id      string
	brand   index.Brand
	secret  *secret.Secret
	node    string
	index   *index.Index
	log     Log
	book    *book.Book
	records records.Store
	latest  *records.Latest
	flights *lookup.Finder
	steps   *timeline.Steps
	clock   func() time.Time
	synced  func() bool
	logger  *slog.Logger

	seated    atomic.Bool // this node held the provider's seat at the last reading
	proposer  *attempts.Proposer
	inCustody inCustody
	tracker   *tracker
	newRaw    newRaw
	seals     *seals.Keeper
	closings  *closings

	stop   func()
	duties attempts.Duties
}

// New starts the provider's background duties. Close it before its logs.
func New(config Config) (*Provider, error) {
	if len(config.Secret) < secret.MinBytes {
		return nil, fmt.Errorf("provider: the secret has %d bytes and needs %d", len(config.Secret), secret.MinBytes)
	}
	p := &Provider{
		id: config.ID, brand: index.BrandOf(config.ID), secret: secret.New(config.Secret), node: config.Node,
		index: config.Index, log: config.Log, book: config.Book, records: records.Store{Book: config.Book},
		steps: config.Steps, clock: config.Now, synced: config.Synced, logger: config.Logger,
	}
	p.News = news.NewRoom(newsSource{p})
	p.inCustody.entries, p.inCustody.watchers = map[index.ID]*index.Entry{}, map[*CustodyWatcher]struct{}{}
	p.proposer = &attempts.Proposer{Provider: p.id, Index: p.index, Log: p.log, Now: p.clock}
	p.proposer.HasSibling = func() bool { return !p.book.IsLeader() } // If all start together, the book's leader keeps its callers.
	p.Pair = logs.New(p.proposer, p.book, p.secret)
	var stopLatest func()
	p.latest, stopLatest = p.records.FollowLatest()
	p.flights = lookup.New(p.id, p.secret, p.index, p.records, p.latest, p.Pair)
	p.Passes = passes.NewChecker(p.id, config.Key, p.secret, p.index, p.Pair, p.flights)
	p.Writes = writes.New(writes.Config{
		Proposer: p.proposer, Log: p.log, Book: p.book, Logs: p.Pair, Secret: p.secret,
		BookIsOpen: func() bool { return p.Access.BookIsOpen() }, FirstPlans: func(id index.ID) ([]*geo.Plan, error) { return p.Timelines.FirstPlans(id) },
	})
	var stopUndone func()
	p.Undone, stopUndone = undone.New(undone.Config{
		ID: p.id, Provider: undoneHost{p}, Index: p.index, Log: p.log, Book: p.book, Logs: p.Pair, Flights: p.flights, Logger: p.logger,
	})
	p.seals = seals.New(seals.Config{
		ID: p.id, Secret: p.secret, Index: p.index, Book: p.book, Logs: p.Pair, Flights: p.flights, Writes: p.Writes, Undone: p.Undone,
		Names: func() seals.Names { return p.Usage },
	})
	if config.Retention <= 0 {
		config.Retention = defaultRetention
	}
	var err error
	p.Access, err = access.New(access.Config{
		Node: p.node, Secret: p.secret, Credentials: config.Credentials, Rotated: config.Rotated,
		Folder: config.Folder, Cuts: config.Cuts, Revocations: config.Revocations, ReplacesABook: config.ReplacesABook, Retention: config.Retention,
		Proposer: p.proposer, Book: p.book, Logs: p.Pair, Seals: p.seals, FirstVersion: config.FirstVersion, Logger: p.logger,
	})
	if err != nil {
		stopUndone()
		stopLatest()
		return nil, err
	}
	p.Stops = stops.List{Book: p.book, Logs: p.Pair, Index: p.index}
	p.Usage = usage.New(p.proposer, p.book, p.Pair, p.Access)
	p.Timelines = timeline.New(p.steps, timelineFlights{p}, p.proposer, p.book, p.Pair)
	p.Tracks = tracks.New(tracks.Config{
		Proposer: p.proposer, Book: p.book, Logs: p.Pair, Flights: p.flights, Timelines: p.Timelines, BookIsOpen: p.Access.BookIsOpen,
		Node: p.node, Network: config.TrackNetwork, Disk: config.TrackDisk, Folder: config.TrackFolder,
	})
	p.Conformity = conformity.New(conformity.Config{
		Proposer: p.proposer, Book: p.book, Logs: p.Pair, Flights: p.flights, Timelines: p.Timelines, MayLead: p.mayLead, BookIsOpen: p.Access.BookIsOpen,
	})
	p.Webhooks = webhooks.New(webhooks.Config{
		Flights: webhookFlights{p}, OperatorOf: p.Usage.OperatorOf, News: p.News, Access: p.Access,
		Proposer: p.proposer, Book: p.book, Logs: p.Pair, Secret: p.secret, Transport: config.WebhookTransport,
	})
	var stopBackups func()
	p.Backups, stopBackups = backup.New(p.id, restorer{p, p.Access.Restorer(), config.ListStored}, p.index, p.book)
	p.tracker = newTracker(p)
	p.Reports = reports.New(reports.Config{
		Proposer: p.proposer, Writes: p.Writes, Flights: p.flights, Passes: p.Passes, Undone: p.Undone,
		Network: config.Network, Key: config.Key.Public().(ed25519.PublicKey), Moved: p.inCustody.moved, Tracks: p.Tracks,
		IsFlagged: func(id index.ID) bool { latest, _ := p.News.Latest(id); return len(latest.Flags) > 0 },
	})
	unobserve := p.index.Observe(&p.tracker.inbox)
	p.closings = &closings{owner: p.id}
	unfollowClosings := p.index.Observe(p.closings)
	ctx, cancel := context.WithCancel(attempts.AsDuty(context.Background()))
	stopAccess, stopCounting := p.Access.Start(ctx, &p.duties, p.Backups, p.Usage), p.Usage.Start(ctx, &p.duties)
	stopReview, unfollowRaw := p.Undone.Start(ctx, &p.duties), p.followRaw(ctx)
	p.stop = func() {
		stopBackups()
		stopAccess()
		unfollowRaw()
		unfollowClosings()
		unobserve()
		stopCounting()
		stopReview()
		stopUndone()
		stopLatest()
		cancel()
	}
	p.duties.Go(func() { p.tracker.run(ctx) })
	p.duties.Go(func() { p.Webhooks.Run(ctx) })
	p.duties.Go(func() { p.proposer.Run(ctx) })
	p.duties.Go(p.proposer.FollowPresent(ctx))
	p.startUpkeep(ctx, cmp.Or(config.TombstoneGrace, DefaultTombstoneGrace))
	return p, nil
}

// Close stops the background duties and waits for them.
func (p *Provider) Close() {
	p.stop()
	p.duties.Wait()
}

// ID returns the provider's id.
func (p *Provider) ID() string { return p.id }

// Proposer returns what sees this node's writes through the pool's log. It runs until Close.
func (p *Provider) Proposer() *attempts.Proposer { return p.proposer }

// Ready reports why this node would refuse a write now, if it would.
func (p *Provider) Ready() error {
	if err := p.Writable(); err != nil {
		return err
	}
	if why := p.Access.Unsettled(); why != nil {
		return why
	}
	return nil
}

// now is the best guess at the true time.
func (p *Provider) now() int64 { return p.proposer.Time() }

// undoneHost implements undone.Provider.
type undoneHost struct{ p *Provider }

func (h undoneHost) RetentionUS() int64                     { return h.p.Access.RetentionUS() }
func (h undoneHost) Removed(id index.ID) *index.Entry       { return h.p.removed(id) }
func (h undoneHost) LookAt(id index.ID)                     { h.p.tracker.inbox.lookAt(id) }
func (h undoneHost) DropNews(id index.ID)                   { h.p.News.Drop(id) }
func (h undoneHost) FlagDeclared(flights map[index.ID]bool) { h.p.inCustody.flag(flights) }
