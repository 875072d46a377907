package node

// This file runs an observer: a checked copy of the index, its history, and the calls that read them.
// It has no book, no vote and no port for peers. docs/guides/observe.md is its manual.

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/airpact/airpact/internal/base/durable"
	"github.com/airpact/airpact/internal/provider/history"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/mesh"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/serve/api"
)

// observerPeers returns those whom a node lets copy its log.
func observerPeers(c *charter.Charter) (peers []mesh.Peer) {
	for _, o := range c.Observers {
		peers = append(peers, mesh.Peer{Name: o.PeerName(), Key: o.Key, Observer: true})
	}
	return peers
}

type observer struct {
	dir   string
	log   *slog.Logger
	mesh  *mesh.Mesh
	index *index.Index
	copy  *replica.Observer
	// saved is the charter in its folder, and trail what peers say came after the newest that it knows.
	saved atomic.Pointer[charter.Charter]
	trail atomic.Pointer[trail]
}

// RunObserver runs the observer in a folder until ctx ends.
func RunObserver(ctx context.Context, dir string, log *slog.Logger) error {
	config, err := readObserverConfig(dir)
	if err != nil {
		return err
	}
	unlock, err := Lock(within(dir, lockFile))
	if err != nil {
		return err
	}
	defer unlock()
	key, err := ReadKey(within(dir, observerKeyFile))
	charters, unread := ReadCharters(dir)
	if err := errors.Join(err, unread, durable.MkdirAll(within(dir, IndexDir), 0o700)); err != nil {
		return err
	}
	tuneGC()
	name := charter.Observer{ID: config.ID}.PeerName()
	o := &observer{dir: dir, log: log.With("node", name)}
	o.saved.Store(charters.Present)
	o.trail.Store(new(trail))
	if o.mesh, err = mesh.New(mesh.Config{Name: name, Provider: name, Key: key, Logger: o.log}); err != nil {
		return err
	}
	defer o.mesh.Close()
	return o.run(ctx, config, name, key, charters.First)
}

func (o *observer) run(ctx context.Context, config *ObserverConfig, name string, key ed25519.PrivateKey, first *charter.Charter) error {
	var certificate *servedCertificate
	if config.TLSCert != "" {
		certificate = &servedCertificate{certFile: within(o.dir, config.TLSCert), keyFile: within(o.dir, config.TLSKey)}
		if _, err := certificate.read(); err != nil {
			return err
		}
		go certificate.follow(ctx, o.log)
	}
	listener, secure, err := listenAPI(config.ListenAPI, certificate)
	if err != nil {
		return err
	}
	defer listener.Close()
	machine, err := NewIndexMachine(first, "")
	if err != nil {
		return err
	}
	o.index = machine.Index()
	past := history.New(history.Config{
		Node: name, Observes: true, Key: key, Dir: within(o.dir, HistoryDir), Index: o.index, Network: o.mesh.Network(mesh.History), Logger: o.log,
		Retention: func() time.Duration { return time.Duration(cmp.Or(config.RetentionDays, 30)) * 24 * time.Hour },
	})
	o.copy, err = replica.OpenObserver(replica.ObserverConfig{
		Group: IndexGroup(first.Pool), Dir: within(o.dir, IndexDir), Machine: machine, Roster: RosterOf(o.index, nil), Position: o.index.Cursor,
		Believed: o.believed, Dial: o.mesh.Network(mesh.Observers).Dial, Logger: o.log,
	})
	if err != nil {
		return fmt.Errorf("open the index: %w", err)
	}
	server := api.ForObserver(api.Config{Node: name, Version: Version(), Index: o.index, History: past, Logger: o.log},
		api.Observer{Log: o.copy, Admits: credentialFolder(within(o.dir, CredentialsDir)).has}).Web(secure)

	parts, running := errgroup.WithContext(ctx)
	parts.Go(func() error { return o.copy.Run(running) })
	parts.Go(func() error { o.followCharter(running); return nil })
	parts.Go(func() error { past.Run(running, o.copy.IsCertified); return nil })
	parts.Go(func() error { return server.Serve(listener) })
	o.log.Info("started", "version", Version(), "pool", first.Pool, "api", config.ListenAPI)
	<-running.Done()
	draining, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	_ = server.Shutdown(draining) // Its calls only read.
	if err := parts.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// known returns the newest charter that the observer is sure of.
func (o *observer) known() *charter.Charter {
	if applied, saved := o.index.Charter(), o.saved.Load(); applied.Version >= saved.Version {
		return applied
	}
	return o.saved.Load()
}

// charters returns the known charter, and then any later one that peers have shown well signed changes to.
// A checkpoint just after a change may need the keys of either.
func (o *observer) charters() []*charter.Charter {
	known := o.known()
	if t := *o.trail.Load(); len(t) > 0 && t.last().Version > known.Version {
		return []*charter.Charter{known, t.last()}
	}
	return []*charter.Charter{known}
}

func (o *observer) believed() (rosters []*replica.Roster) {
	for _, c := range o.charters() {
		rosters = append(rosters, IndexRoster(c))
	}
	return rosters
}

// followCharter keeps the mesh and the saved charter in step with the log, and looks for changes that it missed while it is not ready.
func (o *observer) followCharter(ctx context.Context) {
	for tick := time.Tick(memberChoreInterval); ; {
		believed := o.charters()
		known, contacts := believed[0], believed[len(believed)-1]
		o.mesh.SetPeers(listedPeers(known, contacts, "", nil), contacts.RoundTrip())
		if known.Version > o.saved.Load().Version && o.copy.IsCertified(math.MaxUint64) {
			if err := WriteJSON(within(o.dir, CharterFile), known); err != nil {
				o.log.Warn("cannot save the charter", "error", err)
			} else {
				o.saved.Store(known)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		var next trail
		if o.copy.Available() != nil {
			s := surveyPeers(ctx, o.mesh, known, contacts, func(*charter.Charter) bool { return true })
			next = o.trail.Load().next(s.answers)
		}
		o.trail.Store(&next)
	}
}
