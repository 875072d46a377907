package core

// This file keeps a restart from taking back the word certified.
//
// A node stores how far the log is certified with its next write. If it is killed before that, and only a bare majority
// returns, nobody can count the fourth holder again. So the caller keeps the certified point in memory that outlives
// the process, before it tells anyone. The point has a chain hash, so it can vouch for no other log.

import "github.com/airpact/airpact/internal/replica/ledger"

// CertifiedPoint returns what the next start is to be given as Boot.Certified.
func (c *Core) CertifiedPoint() ledger.Point {
	if point, inMemory := c.log.point(c.certified); inMemory && point.Index > c.commits.recalled.Index {
		return point
	}
	return c.commits.recalled
}

// recallCertified certifies the last start's point, once that is committed again.
func (cm *commitRule) recallCertified() {
	switch point := cm.recalled; {
	case point.Index <= cm.certified:
	case point.Index <= cm.commit && cm.log.has(point):
		cm.certifyTo(point.Index)
	case cm.reads.available(): // A fresh log lacks it, as a successor's may.
		cm.recalled = ledger.Point{}
	}
}
