package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.opentelemetry.io/otel/trace"

	"github.com/airpact/airpact/internal/base/rawtcp"
	"github.com/airpact/airpact/internal/base/stalls"
	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/provider/history"
	"github.com/airpact/airpact/internal/provider/releases"
	"github.com/airpact/airpact/internal/provider/timeline"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/mesh"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/registry"
	"github.com/airpact/airpact/internal/serve/vitals"
)

const (
	// drainTimeout is how long a stopping node waits for requests in progress.
	drainTimeout = 5 * time.Second
	// closeTimeout adds two handovers and a farewell, of a second each, and some time for the disk.
	closeTimeout = drainTimeout + 5*time.Second
)

var errNewKey = errors.New("the charter lists a new key for this node")

// Options are a node's settings for one run.
type Options struct {
	Dir string
	// Settings is where its keys and settings are; by default Dir. If that is another folder, the node only reads it.
	Settings string
	Logger   *slog.Logger
	// Zone, if set, stands in for the one in node.json.
	Zone string
	// TrustDisk, AcceptLoss and Blame are an administrator's decisions. Each ends a wait that has
	// no end otherwise, so there is no gain to measure. Each is off because, if it is wrong, it
	// loses acknowledged reservations. Set one for a single start, when docs/runbooks/recovery.md or
	// docs/design/trust.md says to.
	//
	// TrustDisk says that the disk has lost nothing. See journal/safe-return.md.
	TrustDisk bool
	// AcceptLoss lets the node drop damaged records that no peer has, and void an entry that may have been applied.
	// See journal/damaged-disks.md.
	AcceptLoss bool
	// Blame names a provider that has forked the index. See journal/fourth-vote.md.
	Blame string
	// PprofAddr, if set, is a loopback address at which to serve profiles. It is off because they
	// need no credential. Set it to find out why a node is slow, as journal/node-cpu.md did.
	PprofAddr string
	// The last two harm a node on purpose, so set them only in fault runs. See journal/promise-check.md.
	//
	// ClockOffsetFile, if set, names a file with a duration to add to the clock.
	ClockOffsetFile string
	// DiskFaultFile, if set, names a file that says which of package faults' faults the disk has.
	DiskFaultFile string
}

// node is one life of a node, from open to close.
type node struct {
	options Options
	config  *Config
	key     ed25519.PrivateKey
	log     *slog.Logger
	now     func() time.Time
	fs      vfs.FS // holds both logs and the book's cache
	syncs   vitals.Syncs
	stalls  *stalls.Watcher
	stop    context.CancelCauseFunc
	closers []func() // run last to first

	succession  *succession
	removal     *removalNote
	certificate *servedCertificate // nil for plain HTTP; it outlasts this life
	tracer      trace.Tracer       // nil without a collector

	foundsBook     bool          // the life before this one saw the book's generation rise
	diskFailed     bool          // the life before this one ended for its disk
	bookGeneration uint64        // of the book that is open
	bookFounding   *charter.Book // likewise; nil for a first book
	bookCuts       *access.Cuts
	revocations    *access.Revocations
	knownCharter   atomic.Pointer[charter.Charter] // charters.Present, for any goroutine
	freshCharter   atomic.Pointer[charter.Charter]
	dropped        atomic.Pointer[replica.Alarm]

	replaying sync.Mutex // a replay holds a second index in memory, and every sibling may ask for one at once

	dismissedParting []string // the providers whose word of another pool does not count

	mesh              *mesh.Mesh
	census            *releases.Census
	index             *index.Index
	registry          *registry.Machine // the index, as its log applies it
	book              *book.Book
	indexLog, bookLog *replica.Replica
	witness           replica.Witness
	feed              *feed.Feed
	provider          *provider.Provider
	steps             *timeline.Steps
	past              *history.History

	// After open, only followCharter uses these.
	charters       Charters
	standing       charter.Standing
	applied        *charter.Charter // the index's, as last seen
	bookGuided     uint64           // the roster version last given to the book as its contacts
	settledVersion versions.Pool    // the highest that the book may follow the pool to
	trail          trail
	unsaved        unsaved
	peers          []mesh.Peer
	charterChanged chan struct{}
}

// Run runs the node in a folder until ctx ends, and then stops it gracefully.
// It takes over the process's garbage collector settings.
func Run(ctx context.Context, options Options) (err error) {
	if options.Dir, err = filepath.Abs(options.Dir); err != nil {
		return err
	}
	if options.Settings, err = filepath.Abs(cmp.Or(options.Settings, options.Dir)); err != nil {
		return err
	}
	config, err := options.readConfig()
	if err != nil {
		return err
	}
	unlock, err := Lock(filepath.Join(options.Dir, lockFile))
	if err != nil {
		return err
	}
	defer unlock()
	if !options.isReadOnly() {
		if err := takePlace(options.Dir, config); err != nil {
			return err
		}
	}
	if options.PprofAddr != "" {
		stop, err := servePprof(options.PprofAddr)
		if err != nil {
			return err
		}
		defer stop()
	}
	tuneGC()
	go rawtcp.ReserveFiles()
	now := time.Now
	if options.ClockOffsetFile != "" {
		now = skewedClock(ctx, options.ClockOffsetFile)
	}
	fs := vfs.Default
	if options.DiskFaultFile != "" {
		fs = faultyDisk(ctx, options.DiskFaultFile)
	}
	log := cmp.Or(options.Logger, slog.Default()).With("node", config.Name)
	if err := hideCredentials(options.Dir, config); err != nil {
		log.Warn("cannot replace the credentials in "+ConfigFile+" by their hashes", "error", err)
	}
	tracer, stopTraces, err := vitals.StartTraces(ctx, config.Name, log)
	if err != nil {
		return fmt.Errorf("the OTEL_ settings: %w", err)
	}
	defer stopTraces()
	var certificate *servedCertificate
	if config.TLSCert != "" {
		certificate = &servedCertificate{certFile: options.given(config.TLSCert), keyFile: options.given(config.TLSKey)}
		if _, err := certificate.read(); err != nil {
			return err
		}
		go certificate.follow(ctx, log)
	}
	watching, stopWatching := context.WithCancel(context.WithoutCancel(ctx)) // The parts read it until they have closed.
	defer stopWatching()
	watcher := stalls.Watch(watching)
	for foundsBook, diskFailed := false, false; ; {
		n := &node{
			foundsBook: foundsBook, diskFailed: diskFailed, options: options, config: config, log: log, now: now, fs: fs, stalls: watcher,
			certificate: certificate, tracer: tracer, syncs: vitals.NewSyncs(), charterChanged: make(chan struct{}, 1), unsaved: unsaved{},
		}
		switch err := n.live(ctx); {
		case errors.Is(err, errNewKey), errors.Is(err, errNewBook), errors.Is(err, errRoomAgain), errors.Is(err, errFounded):
			log.Info("restarting", "why", err)
			foundsBook = errors.Is(err, errNewBook) && n.sawBookRaised()
			diskFailed = errors.Is(err, errRoomAgain)
			options.TrustDisk, options.AcceptLoss = false, false // They hold for one life.
		case err == nil || errors.Is(err, context.Cause(ctx)):
			log.Info("stopped")
			return nil
		default:
			return err
		}
	}
}

// live is one life: it works, closes the parts, and waits for a disk or a key if that was what it lacked.
func (n *node) live(ctx context.Context) error {
	err := n.work(ctx)
	closed := n.close()
	if mayPass(err) {
		err = n.awaitRoom(ctx, err) // a part may need the room in order to close
	}
	select {
	case <-closed:
		if errors.Is(err, errNewKey) {
			return n.awaitKey(ctx)
		}
		return err
	case <-time.After(closeTimeout): // on a failing disk a part may never close
		return fmt.Errorf("gave up on stopping cleanly after %v (the reason to stop was: %v)", closeTimeout, err) //nolint:errorlint // The reason must not pass for a clean stop.
	}
}

// work opens the parts and serves, until ctx ends or a part gives a reason to stop.
func (n *node) work(ctx context.Context) error {
	ctx, n.stop = context.WithCancelCause(ctx)
	defer n.stop(nil)
	if n.options.asksForFounding() {
		return n.awaitFounding(ctx)
	}
	if err := n.identify(); err != nil {
		return err
	}
	if err := n.checkRoom(startRoomBytes); err != nil {
		return err
	}
	for _, open := range []func() error{n.openMesh, n.openCensus, n.renewBook, n.openBook, n.openIndex, n.openProvider} {
		if err := open(); err != nil {
			return err
		}
	}
	// Until now callers are refused at once and try another node, where a listener would keep them waiting.
	listener, secure, err := n.listenAPI()
	if err != nil {
		return err
	}
	defer listener.Close()
	n.serveChanges()
	n.serveListings()
	n.background(n.heedNotices(n.charters.Present))
	n.background(n.watchParting)
	n.background(n.noteFreshCharter)
	n.background(func(ctx context.Context) { n.witness.Serve(ctx, n.indexLog, n.bookLog) })
	n.background(n.followCharter)
	n.background(n.census.Run)
	n.background(n.feed.Run)
	n.background(func(ctx context.Context) { n.past.Run(ctx, n.indexLog.IsCertified) })
	if err := n.serve(listener, secure); err != nil {
		return err
	}
	n.log.Info("started", "version", Version(), "pool", n.index.Charter().Pool, "api", n.config.ListenAPI, "peers", n.config.ListenPeers)
	<-ctx.Done()
	return context.Cause(ctx)
}

// close closes all parts in the background, and then the channel.
func (n *node) close() <-chan struct{} {
	done := make(chan struct{})
	go func() {
		defer close(done)
		for _, closer := range slices.Backward(n.closers) {
			closer()
		}
	}()
	return done
}

func (n *node) onClose(what string, closer func() error) {
	n.closers = append(n.closers, func() {
		if err := closer(); err != nil {
			n.log.Warn("cannot close cleanly", "part", what, "error", err)
		}
	})
}

// background runs a task until its turn to close comes.
func (n *node) background(task func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { task(ctx) })
	n.closers = append(n.closers, func() {
		cancel()
		running.Wait()
	})
}
