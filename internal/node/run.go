package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.opentelemetry.io/otel/trace"

	"github.com/airpact/airpact/internal/base/rawtcp"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/provider/history"
	"github.com/airpact/airpact/internal/provider/receipt"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/mesh"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/registry"
	"github.com/airpact/airpact/internal/serve/api"
	"github.com/airpact/airpact/internal/serve/console"
	"github.com/airpact/airpact/internal/serve/vitals"
)

const (
	// drainTimeout is how long a stopping node waits for requests in progress.
	drainTimeout = 5 * time.Second
	closeTimeout = drainTimeout + 2*time.Second
)

var errNewKey = errors.New("the charter lists a new key for this node")

// Options are a node's settings for one run.
type Options struct {
	Dir    string
	Logger *slog.Logger
	// TrustDisk is an administrator's word that the disk has lost nothing.
	TrustDisk bool
	// AcceptLoss is an administrator's word to drop damaged records that no peer has.
	AcceptLoss bool
	// Blame is an administrator's word that a provider has forked the index.
	Blame string
	// PprofAddr, if set, is a loopback address at which to serve profiles.
	PprofAddr string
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
	stop    context.CancelCauseFunc
	closers []func() // run last to first

	certificate *servedCertificate // nil for plain HTTP; it outlasts this life
	tracer      trace.Tracer       // nil without a collector

	foundsBook     bool   // the life before this one saw the book's generation rise
	diskFailed     bool   // the life before this one ended for its disk
	bookGeneration uint64 // of the book that is open
	freshCharter   atomic.Pointer[charter.Charter]

	mesh              *mesh.Mesh
	index             *index.Index
	registry          *registry.Machine // the index, as its log applies it
	book              *book.Book
	indexLog, bookLog *replica.Replica
	feed              *feed.Feed
	provider          *provider.Provider
	steps             *provider.Steps
	past              *history.History

	// After open, only followCharter uses these.
	charters       Charters
	standing       charter.Standing
	applied        *charter.Charter // the index's, as last seen
	bookGuided     uint64           // the roster version last given to the book as its contacts
	trail          trail
	peers          []mesh.Peer
	charterChanged chan struct{}
}

// Run runs the node in a folder until ctx ends, and then stops it gracefully.
// It takes over the process's garbage collector settings.
func Run(ctx context.Context, options Options) (err error) {
	if options.Dir, err = filepath.Abs(options.Dir); err != nil {
		return err
	}
	config, err := ReadConfig(options.Dir)
	if err != nil {
		return err
	}
	unlock, err := Lock(filepath.Join(options.Dir, lockFile))
	if err != nil {
		return err
	}
	defer unlock()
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
	tracer, stopTraces, err := vitals.StartTraces(ctx, config.Name, log)
	if err != nil {
		return fmt.Errorf("the OTEL_ settings: %w", err)
	}
	defer stopTraces()
	var certificate *servedCertificate
	if config.TLSCert != "" {
		certificate = &servedCertificate{certFile: within(options.Dir, config.TLSCert), keyFile: within(options.Dir, config.TLSKey)}
		if _, err := certificate.read(); err != nil {
			return err
		}
		go certificate.follow(ctx, log)
	}
	for foundsBook, diskFailed := false, false; ; {
		n := &node{
			foundsBook: foundsBook, diskFailed: diskFailed, options: options, config: config, log: log, now: now, fs: fs,
			certificate: certificate, tracer: tracer, syncs: vitals.NewSyncs(), charterChanged: make(chan struct{}, 1),
		}
		switch err := n.live(ctx); {
		case errors.Is(err, errNewKey), errors.Is(err, errNewBook), errors.Is(err, errRoomAgain):
			log.Info("restarting", "why", err)
			foundsBook = errors.Is(err, errNewBook) && n.sawBookRaised()
			diskFailed = errors.Is(err, errRoomAgain)
			options.TrustDisk, options.AcceptLoss = false, false // each word was given for one start
		case err == nil || errors.Is(err, context.Cause(ctx)):
			log.Info("stopped")
			return nil
		default:
			return err
		}
	}
}

// live opens the node's parts, waits for a reason to stop, and closes them.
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

func (n *node) work(ctx context.Context) error {
	ctx, n.stop = context.WithCancelCause(ctx)
	defer n.stop(nil)
	if err := n.identify(); err != nil {
		return err
	}
	if err := n.checkRoom(startRoomBytes); err != nil {
		return err
	}
	for _, open := range []func() error{n.openMesh, n.renewBook, n.openBook, n.openIndex, n.openProvider} {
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
	n.background(n.heedNotices(n.charters.Present))
	n.background(n.noteFreshCharter)
	n.background(n.followCharter)
	n.background(n.feed.Run)
	n.background(n.past.Run)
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

func (n *node) path(name string) string { return within(n.options.Dir, name) }

func within(dir, name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(dir, name)
}

// identify reads the charters, and the key that they list for this node.
func (n *node) identify() (err error) {
	if n.charters, err = ReadCharters(n.options.Dir); errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%s has no charter yet: run 'airpact init join' for its provider", n.options.Dir)
	} else if err != nil {
		return err
	}
	if n.standing, err = readStanding(n.options.Dir); err != nil {
		n.log.Warn("going on without the record of which charter is certified", "error", err)
	}
	if n.standing.Certified > n.charters.Present.Version { // An administrator has put back an old charter.
		n.standing = charter.Standing{Certified: n.charters.Present.Version}
	}
	listed, p := n.charters.Present.Node(n.config.Name)
	if listed == nil || p.ID != n.config.Provider {
		return fmt.Errorf("the charter (version %d) lists no node %s of %s: it was retired, or its provider removed",
			n.charters.Present.Version, n.config.Name, n.config.Provider)
	}
	if blamed := n.options.Blame; blamed != "" && n.charters.Present.Provider(blamed) == nil {
		return fmt.Errorf("--blame: the charter lists no provider %q", blamed)
	}
	if n.key, err = ListedKey(n.path(KeyFile), listed.Key); err != nil {
		return err
	}
	return os.MkdirAll(n.path(DataDir), 0o700)
}

func listen(what, addr string) (net.Listener, error) {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("cannot listen for %s: %w", what, err)
	}
	return listener, nil
}

// listenAPI returns a nil configuration for plain HTTP.
func (n *node) listenAPI() (listener net.Listener, secure *tls.Config, err error) {
	if n.certificate != nil {
		secure = n.certificate.config()
	} else if host, _, _ := net.SplitHostPort(n.config.ListenAPI); !IsLoopback(host) {
		return nil, nil, fmt.Errorf("%s: listen_api %q is not on loopback, so it needs tls_cert and tls_key", ConfigFile, n.config.ListenAPI)
	}
	listener, err = listen("the API", n.config.ListenAPI)
	return listener, secure, err
}

func (n *node) openMesh() error {
	notice, err := n.readSuccession()
	if err != nil {
		return err
	}
	listener, err := listen("peers", n.config.ListenPeers)
	if err != nil {
		return err
	}
	n.mesh, err = mesh.New(mesh.Config{Name: n.config.Name, Provider: n.config.Provider, Key: n.key, Listener: listener, Logger: n.log, Notice: notice})
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	n.onClose("mesh", n.mesh.Close)
	n.connect()
	return nil
}

// openLog completes config with what both logs share, and opens the replica.
func (n *node) openLog(name string, config replica.Config) (*replica.Replica, error) {
	config.Node, config.Key, config.TrustDisk, config.Logger = n.config.Name, n.key, n.options.TrustDisk, n.log.With("log", name)
	config.FS, config.OnSync, config.AcceptLoss = n.fs, n.syncs.Of(name), n.options.AcceptLoss
	r, err := replica.Open(config)
	if err != nil {
		return nil, fmt.Errorf("open the %s: %w", name, err)
	}
	n.onClose(name, r.Close)
	return r, nil
}

// IndexGroup names a pool's index in everything that is signed for it.
func IndexGroup(pool string) string { return pool + "/index" }

func (n *node) openBook() error {
	group, first := bookOrigin(n.charters, n.config)
	machine, err := book.OpenMachine(book.Options{Dir: n.path(bookCacheDir), FS: n.fs, Roster: first, Logger: n.log, OnFailure: n.stop})
	if err != nil {
		return err
	}
	n.onClose("book's cache", machine.Close)
	n.bookLog, err = n.openLog("book", replica.Config{
		Group: group, Dir: n.path(BookDir), Network: n.mesh.Network(mesh.Book),
		Machine: machine, Roster: machine.Roster, Trusted: true, ReadFiles: n.diskFailed,
		Contacts: bookRosterFor(first, n.charters.Present.Provider(n.config.Provider)),
	})
	if err != nil {
		return err
	}
	n.book = book.New(machine, n.bookLog)
	return nil
}

func (n *node) openIndex() (err error) {
	if n.registry, err = NewIndexMachine(n.charters.First, n.config.Provider); err != nil {
		return err
	}
	n.index = n.registry.Index()
	// The feed watches the log's replay, so that readers can resume across a restart.
	log := new(struct{ *replica.Replica })
	n.feed = feed.New(feed.Config{Index: log, Book: n.book, Now: n.index.Now, Clock: n.now, Render: api.AppendReservation, Logger: n.log})
	n.feed.Follow(n.index)
	n.steps = provider.NoteSteps(n.index, n.config.Provider)
	n.past = history.New(history.Config{
		Node: n.config.Name, Key: n.key, Dir: n.path(HistoryDir), Index: n.index, Network: n.mesh.Network(mesh.History),
		Retention: func() time.Duration { return n.provider.Retention() }, Logger: n.log,
	})
	n.indexLog, err = n.openLog("index", replica.Config{
		Group: IndexGroup(n.charters.First.Pool), Dir: n.path(IndexDir), Network: n.mesh.Network(mesh.Index),
		Machine: n.registry, Roster: RosterOf(n.index, n.charterChanged), Contacts: IndexRoster(n.charters.Present),
		Saved: IndexRoster(n.charters.Present), CertifiedRoster: n.standing.Certified, Position: n.index.Cursor, Blame: n.options.Blame,
	})
	log.Replica = n.indexLog
	return err
}

func (n *node) openProvider() (err error) {
	n.provider, err = provider.New(provider.Config{
		ID: n.config.Provider, Node: n.config.Name, Key: n.key, Secret: n.config.Secret, Credentials: n.config.Credentials, Rotated: n.saveCredential,
		Index: n.index, Log: n.indexLog, Book: n.book, Steps: n.steps, Network: n.mesh.Network(mesh.Positions), Now: n.now, Logger: n.log,
		Retention: time.Duration(n.config.RetentionDays) * 24 * time.Hour,
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, n.provider.Close)
	return nil
}

func (n *node) serve(listener net.Listener, secure *tls.Config) error {
	metrics, bookLog := meshMetrics(n.mesh), checkedBook{n.bookLog, n.provider}
	metrics.MustRegister(n.vitals(n.indexLog.Status, bookLog.Status), n.syncs)
	if n.certificate != nil {
		n.certificate.measure(metrics)
	}
	var load vitals.Load
	n.background(load.Run)
	terrain, err := n.config.terrain(n.options.Dir)
	if err != nil {
		return err
	}
	routes := api.New(api.Config{
		Terrain: terrain, Tracer: n.tracer, LastSync: n.syncs.Last,
		Node: n.config.Name, Version: Version(), Provider: n.provider, Index: n.index, Feed: n.feed, Book: n.book, History: n.past,
		IndexLog: n.indexLog, BookLog: bookLog, Load: toldLoad(load.Percent), Collecting: collecting.Load, Registry: metrics, Logger: n.log,
		Receipts: receipt.New(receipt.Config{
			Node: n.config.Name, Key: n.key, Index: n.index, Barrier: n.indexLog.Barrier, Network: n.mesh.Network(mesh.Receipts),
			IsCertified: n.indexLog.IsCertified, AwaitCertified: n.indexLog.AwaitCertified,
		}),
	})
	if err := n.serveStandard(routes, metrics); err != nil {
		return err
	}
	if err := console.Mount(routes, console.Config{Provider: n.provider, Index: n.index, Book: n.book, Now: n.now, History: n.past, Streets: n.config.StreetMap, Path: n.path}); err != nil {
		return err
	}
	server := routes.Web(secure)
	go func() { n.stop(server.Serve(listener)) }()
	n.onClose("API", func() error {
		ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
		defer cancel()
		return server.Shutdown(ctx)
	})
	// This runs first, so that callers move to the next seat while this node still answers.
	n.closers = append(n.closers, n.indexLog.HandOver)
	return nil
}
