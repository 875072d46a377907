package replica

// This file says where a command's time went. It times entries and not commands, at three moments:
// an entry arrives in this node's log, is committed, and is applied. A mirror is fed an entry once
// its seat has committed it, so the seat's waits come with it, and the mirror adds its own.

import (
	"context"
	"time"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/ledger"
)

func microseconds(d time.Duration) uint32 { return uint32(d.Microseconds()) }

// noteWaits times the entries that have just arrived, and those just committed.
func noteWaits(out *core.Output, t time.Duration) {
	arrive := func(entries []*ledger.Entry) {
		for _, e := range entries {
			if e.ArrivedAt == 0 {
				e.ArrivedAt = t
			}
		}
	}
	arrive(out.Prepare)
	for _, w := range out.Writes {
		arrive(w.Entries)
	}
	arrive(out.Apply)
	for _, e := range out.Apply {
		e.SavingUS.Add(microseconds(t - e.ArrivedAt))
	}
}

// explain tells the request that ctx belongs to how its wait was divided: for the leader
// to order the command, for enough seats to save it, and for it to be applied.
func (p *pending) explain(ctx context.Context, began time.Duration) {
	if !p.timed || p.err != nil {
		return
	}
	ticket, ended := admission.Of(ctx), now()
	applying := min(ended-began, time.Duration(p.entry.ApplyingUS.Load())*time.Microsecond+ended-p.finishedAt)
	disk := min(ended-began-applying, time.Duration(p.entry.SavingUS.Load())*time.Microsecond)
	ticket.Add(admission.Leader, ended-began-disk-applying)
	ticket.Add(admission.Disk, disk)
	ticket.Add(admission.Applying, applying)
}
