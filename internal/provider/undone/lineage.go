package undone

// This file says how far an answer can be relied on.
//
// A version of an entry is certified once the last change that it reflects is, apart
// from a handoff. So an old flight stays certified however few providers vote now.
//
// The log says how far it is certified by a cursor of the index. A cursor means something only
// within one lineage, since a change that was undone may have had the same one. So a request
// notes the lineage before it looks at the index, and checks afterwards that it has not ended.

import (
	"context"
	"time"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/rules/index"
)

// Lineage names one unbroken run of the log, as this node's index has applied it. It ends when
// the index is replaced by a snapshot or rebuilt, as it is after the pool has undone some entries.
type Lineage struct {
	k      *Keeper
	resets uint64
}

// Lineage returns the present one.
func (k *Keeper) Lineage() Lineage { return Lineage{k, k.resets.Load()} }

// Number is the same for two lineages of one node only if they are the same.
func (h Lineage) Number() uint64 { return h.resets }

// Ended reports whether the index has been replaced or rebuilt since.
func (h Lineage) Ended() bool { return h.k.resets.Load() != h.resets }

// Certified reports whether an entry that was seen in this lineage is certified. If the call
// demands that, it waits. Every error leaves the outcome of a write unknown.
func (h Lineage) Certified(ctx context.Context, call writes.Call, e *index.Entry) (bool, error) {
	return h.certifiedAt(ctx, call, records.DecidedAt(e))
}

// CertifiedSoFar is Certified for all that has been seen in this lineage, even verdicts that changed nothing.
func (h Lineage) CertifiedSoFar(ctx context.Context, call writes.Call) (bool, error) {
	return h.certifiedAt(ctx, call, h.k.index.Cursor()+1)
}

func (h Lineage) certifiedAt(ctx context.Context, call writes.Call, cursor uint64) (bool, error) {
	certified := h.k.log.IsCertified(cursor)
	if !certified && (call.Certified || h.k.index.Charter().CertifiedOnly) {
		admission.Of(ctx).StepAside()
		defer admission.Of(ctx).Count(admission.Behind, time.Now())
		if h.k.log.AwaitCertified(ctx, cursor) != nil {
			return false, fail.Uncertified()
		}
		certified = true
	}
	if h.Ended() {
		return false, fail.UnknownOutcome()
	}
	return certified, nil
}

// AllCertified reports whether all that has been seen in this lineage is certified. It is for a write that has no one entry.
func (h Lineage) AllCertified() (bool, error) {
	certified := h.k.isAllCertified()
	if h.Ended() {
		return false, fail.UnknownOutcome()
	}
	return certified, nil
}

// IsCertified reports whether the log is certified as far as an entry needs. It proves nothing if the lineage has ended.
func (k *Keeper) IsCertified(e *index.Entry) bool { return k.log.IsCertified(records.DecidedAt(e)) }

// isAllCertified is IsCertified for all that the index has applied, even what moved no cursor.
func (k *Keeper) isAllCertified() bool { return k.log.IsCertified(k.index.Cursor() + 1) }
