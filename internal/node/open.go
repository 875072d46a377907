package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/base/durable"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/provider/history"
	"github.com/airpact/airpact/internal/provider/restrictions"
	"github.com/airpact/airpact/internal/provider/timeline"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/mesh"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/serve/api"
)

// This file opens a node's parts. Each says how it is to be closed.

// identify reads the charters, and the key that they list for this node.
func (n *node) identify() (err error) {
	if err = n.options.takeCharters(); err == nil {
		n.charters, err = ReadCharters(n.options.Dir)
	}
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%s has no charter yet: run 'airpact init join' for its provider", n.options.Settings)
	} else if err != nil {
		return err
	}
	if n.standing, err = ReadStanding(n.options.Dir); err != nil {
		n.log.Warn("going on without the record of which charter is certified", "error", err)
	}
	if n.standing.Certified > n.charters.Present.Version { // An administrator has put back an old charter.
		n.standing = charter.Standing{Certified: n.charters.Present.Version}
	}
	if n.removal, err = openRemovalNote(n.options.Dir, n.charters.Present); err != nil {
		n.log.Warn("going on without the record of an uncertified removal", "error", err)
	}
	if n.dismissedParting, err = readParting(n.options.Dir); err != nil {
		return err
	}
	if err := KeepUpdates(n.options.Dir, n.changes().updatesBy(n.config.Provider)...); err != nil {
		n.log.Warn("cannot add to the history of this provider's keys", "error", err)
	}
	listed, p := n.charters.Present.Node(n.config.Name)
	if listed == nil || p.ID != n.config.Provider {
		return fmt.Errorf("the charter (version %d) lists no node %s of %s: it was retired, or its provider removed",
			n.charters.Present.Version, n.config.Name, n.config.Provider)
	}
	if blamed := n.options.Blame; blamed != "" && n.charters.Present.Provider(blamed) == nil {
		return fmt.Errorf("--blame: the charter lists no provider %q", blamed)
	}
	if err := ledger.CheckZone(n.zone()); err != nil {
		return err
	}
	if n.key, err = listedKey(n.options.given(KeyFile), listed.Key, n.options.isReadOnly()); err != nil {
		return err
	}
	return durable.MkdirAll(n.path(DataDir), 0o700)
}

func (n *node) zone() string { return cmp.Or(n.options.Zone, n.config.Zone) }

func (n *node) openMesh() error {
	if err := n.readSuccession(); err != nil {
		return err
	}
	listener, err := listen("peers", n.config.ListenPeers)
	if err != nil {
		return err
	}
	n.mesh, err = mesh.New(mesh.Config{
		Name: n.config.Name, Provider: n.config.Provider, Key: n.key, Listener: listener, Logger: n.log,
		Notices: n.succession.shown.all(), Origin: originOf(n.charters.First),
	})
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
	config.OneProgram, config.NewestAt, config.Stalls = n.census.OneProgram, n.census.NewestAt, n.stalls.Reading
	r, err := replica.Open(config)
	if err != nil {
		return nil, fmt.Errorf("open the %s: %w", name, err)
	}
	n.onClose(name, r.Close)
	return r, nil
}

func (n *node) openBook() error {
	group, first := bookOrigin(n.charters.First, n.config, n.bookFounding)
	machine, err := book.OpenMachine(book.Options{Dir: n.path(bookCacheDir), FS: n.fs, Roster: first, Logger: n.log, OnFailure: n.stop})
	if err != nil {
		return err
	}
	n.onClose("book's cache", machine.Close)
	if n.bookCuts, err = access.OpenCuts(n.options.Dir); err != nil {
		return err
	}
	if n.revocations, err = access.OpenRevocations(n.options.Dir); err != nil {
		return err
	}
	network := n.bookCuts.Tell(ofGeneration(n.mesh.Network(mesh.Book), n.bookGeneration), n.log)
	n.witness.Book = n.bookGeneration
	n.bookLog, err = n.openLog("book", replica.Config{
		Group: group, Dir: n.path(BookDir), Network: n.revocations.Tell(network, machine.PoolVersion, n.log),
		Machine: machine, Roster: machine.Roster, Trusted: true, ReadFiles: n.diskFailed,
		BeforeLoss: n.bookCuts.Note, Witness: &n.witness,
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
	awaitShown := func(ctx context.Context, cursor uint64) error {
		return provider.AwaitShown(ctx, n.index, n.indexLog, cursor)
	}
	n.feed = feed.New(feed.Config{Index: log, AwaitShown: awaitShown, Book: n.book, Now: n.index.Now, Render: api.AppendReservation, Logger: n.log})
	n.feed.Follow(n.index)
	n.steps = timeline.NoteSteps(n.index, n.config.Provider)
	n.past = history.New(history.Config{
		Node: n.config.Name, Key: n.key, Dir: n.path(HistoryDir), Index: n.index, Network: n.mesh.Network(mesh.History),
		Retention: func() time.Duration { return n.provider.Access.Retention() }, Logger: n.log,
	})
	n.indexLog, err = n.openLog("index", replica.Config{
		Group: IndexGroup(n.charters.First.Pool), Dir: n.path(IndexDir), Network: n.mesh.Network(mesh.Index),
		Machine: n.registry, Roster: RosterOf(n.index, n.charterChanged), Contacts: IndexRoster(n.charters.Present),
		Saved: IndexRoster(n.charters.Present), CertifiedRoster: n.standing.Certified, Position: n.index.Cursor, Blame: n.options.Blame, Zone: n.zone(),
		ChangesRoster: index.Recharters, Removes: n.index.Removes, Unlists: n.index.Unlists, Rekeys: n.index.Rekeys, ForfeitedAt: n.removal.get().ForfeitedAt,
	})
	log.Replica = n.indexLog
	return err
}

func (n *node) openProvider() (err error) {
	n.provider, err = provider.New(provider.Config{
		ID: n.config.Provider, Node: n.config.Name, Key: n.key, Secret: n.config.Secret, Credentials: n.config.Credentials, Rotated: n.saveCredential,
		Index: n.index, Log: untilSucceeded{n.indexLog, &n.succession.over}, Book: n.book, Steps: n.steps, Network: n.mesh.Network(mesh.Positions), Now: n.now, Synced: n.clockIsSynced, Logger: n.log,
		Retention: time.Duration(n.config.RetentionDays) * 24 * time.Hour, Folder: n.options.Dir, Cuts: n.bookCuts,
		Revocations: n.revocations, FirstVersion: n.charters.Present.InForce(),
		ReplacesABook: n.replacesABook(), ListStored: n.listStored,
		TrackNetwork: n.mesh.Network(mesh.Tracks), TrackDisk: vfs.Default, TrackFolder: n.path(reportsDir),
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, n.provider.Close, n.tendZones())
	return nil
}

// flushTracks saves the last reports, which only this node may have heard.
func (n *node) flushTracks() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	n.provider.Tracks.Flush(ctx)
}

// tendZones keeps the times of imported geozones exact, and finishes abandoned editions, until stop is called.
func (n *node) tendZones() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var duties sync.WaitGroup
	desk := restrictions.New(n.provider)
	duties.Go(func() { desk.RenewZones(ctx, n.log) })
	duties.Go(func() { desk.FinishEditions(ctx, func() bool { return n.indexLog.Status().IsLeader }) })
	return func() { cancel(); duties.Wait() }
}
