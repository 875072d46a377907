package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/replica/host"
	"github.com/airpact/airpact/internal/replica/ledger"
)

const (
	// defaultSnapshotBytes is about 25,000 ordinary entries, which replay in a
	// second. Fault runs lower it, through AIRPACT_SNAPSHOT_BYTES, to compact often.
	defaultSnapshotBytes = 64 << 20
	minSnapshotBytes     = 64 << 10
	// readersLeave is longer than any request lives. Opening resets the machine,
	// which a reader that has passed its barrier must not see.
	readersLeave = 5 * time.Second
	reopenEvery  = time.Second
)

func (r *Replica) openFirst() (err error) {
	if r.cfg.Logger == nil {
		r.cfg.Logger = slog.New(slog.DiscardHandler)
	}
	r.cfg.FS = timedFS{cmp.Or(r.cfg.FS, vfs.Default), func(took time.Duration) {
		r.diskProgress.Add(1)
		if r.cfg.OnSync != nil {
			r.cfg.OnSync(took)
		}
	}}
	r.snapshotBytes = defaultSnapshotBytes
	if text := os.Getenv("AIRPACT_SNAPSHOT_BYTES"); text != "" {
		if r.snapshotBytes, err = strconv.Atoi(text); err != nil || r.snapshotBytes < minSnapshotBytes {
			return fmt.Errorf("AIRPACT_SNAPSHOT_BYTES must be a number from %d up", minSnapshotBytes)
		}
	}
	if err := os.MkdirAll(r.cfg.Dir, 0o700); err != nil {
		return err
	}
	if r.mark, err = disk.OpenMark(r.cfg.Dir, r.cfg.Group+"/"+r.cfg.Node); err != nil {
		r.cfg.Logger.Warn("running without a mark, so each restart will count as a reboot", "error", err)
		r.mark = &disk.Mark{}
		_ = disk.RemoveMark(r.cfg.Dir) // An old one knows nothing of what this start will promise.
	}
	if err := r.open(nil); err != nil {
		return errors.Join(err, r.mark.Close())
	}
	r.cfg.TrustDisk = false
	return nil
}

// open starts a run. A damaged disk is set aside, since the others hold all that it did.
func (r *Replica) open(alarm *Alarm) error {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) //nolint:gosec // seeded by the runtime's secure generator
	notary := ledger.Notary{Group: r.cfg.Group, Node: r.cfg.Node, Key: r.cfg.Key, Trusted: r.cfg.Trusted}
	cfg := host.Config{
		FS: r.cfg.FS, Dir: r.cfg.Dir, Mark: r.mark, Notary: notary, Machine: r.cfg.Machine, Roster: r.cfg.Roster,
		Rand: random, SnapshotBytes: r.snapshotBytes,
		Disk: disk.Options{SegmentBytes: r.snapshotBytes / 4, KeepBytes: r.snapshotBytes / 2},
	}
	h, boot, err := host.Open(cfg)
	if errors.Is(err, disk.ErrCorrupt) {
		if parties := cmp.Or(r.contacts.Load(), r.cfg.Roster()).Parties; len(parties) == 1 && len(parties[0].Nodes) == 1 {
			return fmt.Errorf("%s is the only copy, so restore it from a backup: %w", r.cfg.Dir, err)
		}
		alarm = &Alarm{Kind: core.AlarmDisk, Message: "the data was damaged and has been set aside: " + err.Error()}
		if err = disk.Discard(cfg.FS, cfg.Dir); err == nil {
			h, boot, err = host.Open(cfg)
		}
	}
	if err != nil {
		return fmt.Errorf("open %s: %w", r.cfg.Dir, err)
	}
	c := core.New(core.Config{
		Notary: notary, Contacts: r.contacts.Load(), Rand: random, Logger: r.cfg.Logger, KeepBytes: r.snapshotBytes / 8, TrustDisk: r.cfg.TrustDisk,
		SavedRoster: r.cfg.SavedRoster,
	}, boot, now())
	if alarm != nil {
		c.Raise(*alarm)
	}
	r.current.Store(startRun(r, h, c))
	r.applyContacts() // they may have changed meanwhile
	return nil
}

// supervise starts a new run whenever one fails, until the replica closes.
// Meanwhile the node acknowledges nothing, and its status says why.
func (r *Replica) supervise() error {
	defer r.mark.Close()
	for {
		u := r.current.Load()
		select {
		case <-r.closing:
			return u.stop()
		case <-u.ctx.Done():
		}
		cause := context.Cause(u.ctx)
		alarm := Alarm{Kind: core.AlarmDisk, Message: cause.Error()}
		if errors.Is(cause, errDiverged) {
			alarm.Kind = core.AlarmDiverged
		}
		r.trouble.Store(&alarm)
		r.cfg.Logger.Error("stopped taking part", "cause", cause, "closing", u.stop())
		if !r.reopen(alarm) {
			return nil
		}
	}
}

func (r *Replica) reopen(alarm Alarm) bool {
	discard := alarm.Kind == core.AlarmDiverged
	for wait := readersLeave; r.pause(wait); wait = reopenEvery {
		var err error
		if discard {
			err = disk.Discard(r.cfg.FS, r.cfg.Dir)
		}
		if err == nil {
			discard = false
			if err = r.open(&alarm); err == nil {
				return true
			}
		}
		r.trouble.Store(&Alarm{Kind: core.AlarmDisk, Message: err.Error()})
	}
	return false
}

// pause reports whether the replica is still open after a while. It counts
// steps, so that time during which the process was stopped does not count.
func (r *Replica) pause(d time.Duration) bool {
	const step = 20 * time.Millisecond
	for range d / step {
		select {
		case <-r.closing:
			return false
		case <-time.After(step):
		}
	}
	return true
}

// report logs an alarm and keeps its evidence beside the data folder, where a
// rebuild leaves it alone. The caller holds the core, so it must not wait for the disk.
func (r *Replica) report(a Alarm) {
	r.cfg.Logger.Error("alarm", "kind", a.Kind, "party", a.Party, "message", a.Message)
	if a.Evidence != nil {
		go r.keepEvidence(a)
	}
}

func (r *Replica) keepEvidence(a Alarm) {
	path := filepath.Join(r.cfg.Dir+".evidence", fmt.Sprintf("%s-%d.pb", a.Kind, time.Now().UnixMicro()))
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, a.Evidence, 0o600)); err != nil {
		r.cfg.Logger.Error("could not keep the evidence", "error", err)
	}
}

// Passing reports whether the system failed a call for a reason that may pass, and says nothing of the data.
func Passing(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}
