package replica

// This file notices a disk that has hung. A hung disk returns no error, so the
// node would go on talking, keep its seat and pile up entries that it cannot
// store. Instead it falls silent, exactly as if it were cut off from the network:
// a sibling takes the seat, and nothing more arrives to be queued. That is safe
// whenever it happens, so a false alarm costs only the time of the stall.

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/internal/base/cadence"
	"github.com/airpact/airpact/internal/replica/core"
)

const (
	// hungAfter is how long a write may wait while the disk finishes no sync at
	// all. One write can take several syncs, so a slow disk is not taken for hung.
	hungAfter  = 3 * time.Second
	watchEvery = 100 * time.Millisecond

	waitingForHungDisk = "the disk, which has hung; this node is silent until it answers"
)

// watchDisk counts ticks and not time, so that a pause of the whole process does not count.
func (u *run) watchDisk() {
	var progress uint64
	var stuck time.Duration
	for u.pause(cadence.Near(watchEvery)) {
		stuck += watchEvery
		if latest := u.r.diskProgress.Load(); latest != progress || !u.writing.Load() {
			progress, stuck = latest, 0
		}
		hung := stuck >= hungAfter
		u.hung.Store(hung)
		if hung {
			u.raise("a write has waited for " + stuck.Truncate(time.Second).String() + ", so the disk has hung")
		}
	}
}

// pause reports whether the run is still going after a while.
func (u *run) pause(d time.Duration) bool {
	select {
	case <-u.ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// raise raises the alarm about this node's disk.
func (u *run) raise(message string) {
	u.with(func(c *core.Core) { c.Raise(Alarm{Kind: core.AlarmDisk, Message: message}) })
}

// timedFS reports how long each sync took.
type timedFS struct {
	vfs.FS
	synced func(took time.Duration)
}

func (fs timedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.timed(fs.FS.Create(name, category))
}

func (fs timedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.timed(fs.FS.OpenReadWrite(name, category, options...))
}

func (fs timedFS) OpenDir(name string) (vfs.File, error) { return fs.timed(fs.FS.OpenDir(name)) }

func (fs timedFS) timed(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return timedFile{file, fs.synced}, nil
}

type timedFile struct {
	vfs.File
	synced func(took time.Duration)
}

func (f timedFile) Sync() error {
	defer f.report(now())
	return f.File.Sync()
}

func (f timedFile) SyncData() error {
	defer f.report(now())
	return f.File.SyncData()
}

func (f timedFile) report(began time.Duration) { f.synced(now() - began) }
