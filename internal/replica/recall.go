package replica

// This file keeps the last certified point beside the mark, for the next start (core/commit_recall.go).

import (
	"encoding/binary"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// recalledBytes holds a term, an index and a chain hash.
const recalledBytes = 8 + 8 + 32

func (r *Replica) recallCertified() ledger.Point {
	value, _ := r.mark.Second().Load()
	if len(value) != recalledBytes {
		return ledger.Point{}
	}
	return ledger.Point{Term: binary.BigEndian.Uint64(value), Index: binary.BigEndian.Uint64(value[8:]), Chain: [32]byte(value[16:])}
}

// keepCertified runs under the lock, before anyone is told what is certified.
func (u *run) keepCertified() {
	if u.r.cfg.Trusted {
		return
	}
	point := u.core.CertifiedPoint()
	if point == u.certified {
		return
	}
	var value [recalledBytes]byte
	binary.BigEndian.PutUint64(value[:], point.Term)
	binary.BigEndian.PutUint64(value[8:], point.Index)
	copy(value[16:], point.Chain[:])
	u.r.mark.Second().Store(value[:])
	u.certified = point
}
