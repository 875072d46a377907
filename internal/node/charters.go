package node

// This file keeps a node's charter in step with the log, also when a liar undoes a change.
//
// Invariants:
//
//   - A change is saved as soon as it is applied, certified or not, since a recovery must know whom to ask.
//   - Only a certified charter shows that a log which lacks it has gone back.
//   - The node's charter is the log's, with the undone changes that it has yet to offer again.
//     It gives way to an older one only when the log is proved fresh.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/charter"
)

// ReadStanding reads how far the node's charter is certified. A node that has seen no change has no such record.
func ReadStanding(dir string) (charter.Standing, error) {
	var s charter.Standing
	if err := ReadJSON(within(dir, standingFile), &s); err != nil && !errors.Is(err, os.ErrNotExist) {
		return charter.Standing{}, err
	}
	return s, nil
}

// saveCharter keeps the changes that the index has applied, and adopts its charter if that is new.
func (n *node) saveCharter(ctx context.Context) {
	logged := n.followLog()
	next, lost := n.standing.Over(logged)
	if len(lost) == 0 && (next == n.charters.Present || next.Equal(n.charters.Present)) {
		n.charters.Present = next // so that the next comparison is of pointers
		return
	}
	if next.Version > n.charters.Present.Version {
		n.adoptAndSave(next)
		if len(lost) == 0 {
			return
		}
	}
	// The log is behind this node's charter, or on another branch.
	ctx, cancel := context.WithTimeout(ctx, memberChoreInterval)
	defer cancel()
	if n.indexLog.Barrier(ctx) != nil || n.index.Charter() != logged {
		return
	}
	if !next.Equal(n.charters.Present) {
		n.adoptAndSave(next)
	}
	if len(lost) > 0 {
		n.offerAgain(ctx, logged, lost[0])
	}
}

// followLog saves the changes that led to the log's charter, and returns that charter.
func (n *node) followLog() *charter.Charter {
	logged := n.index.Charter()
	log := n.indexLog.Status()
	certified := log.Ready && !log.Fetching && log.Certified == log.Commit && n.index.Charter() == logged
	changed, untold := n.standing.Follow(logged, certified)
	const hidden = "a change of the charter may have been undone, and later ones hide whether it was"
	if untold && n.indexLog.Undos() > 0 {
		n.noteDropped(hidden)
	} else if untold { // With no sign of a fork, this node has most likely just been away.
		n.log.Error(hidden + ": check that the charter is as intended")
	}
	if changed {
		n.saveStanding()
	}
	followed := n.removal.follow(log, certified && logged.Version >= n.charters.Present.Version)
	if n.removal.learnLeavers(n.charters.Present, n.standing.Certified) || followed {
		n.save(removalFile, n.removal.write)
	}
	if logged != n.applied {
		n.applied = logged
		recalled := n.trail.recall(logged)
		n.keepOwnUpdates(recalled)
		n.save(changesDir, func() error { return n.changes().save(recalled) })
	}
	return logged
}

func (n *node) saveStanding() {
	n.save(standingFile, func() error { return WriteJSON(n.path(standingFile), n.standing) })
}

// adoptAndSave passes over a charter that would take this node back to a key which it has
// destroyed. The peers that applied the change of key will offer it again.
func (n *node) adoptAndSave(c *charter.Charter) {
	listed, p := c.Node(n.config.Name)
	was := n.charters.Present.Provider(n.config.Provider)
	if listed != nil && was != nil && p.Revision < was.Revision && !listed.Key.Equal(n.key.Public()) {
		return
	}
	if n.removal.noteChange(n.charters.Present, c) {
		n.save(removalFile, n.removal.write)
	}
	n.adopt(c)
	n.save(CharterFile, func() error {
		err := WriteJSON(n.path(CharterFile), n.charters.Present)
		if err == nil {
			n.indexLog.SetSaved(IndexRoster(n.charters.Present))
		}
		return err
	})
}

// offerAgain proposes a change that a fresh log lacks, and gives it up if the pool cannot take it.
func (n *node) offerAgain(ctx context.Context, logged *charter.Charter, change charter.Change) {
	next, refusal := logged.Changed(change)
	for _, seats := range n.indexLog.Status().Holders(refusal == nil && next.CertifiedOnly) {
		if refusal == nil {
			refusal = logged.CheckSeats(next, seats, replica.Certifying)
		}
	}
	if refusal == nil {
		n.log.Warn("a change of the charter was undone; proposing it again")
		refusal = n.provider.ChangeCharter(attempts.AsDuty(ctx), change, logged.Version)
		if e, ok := errors.AsType[*provider.Error](refusal); !ok || e.Status >= http.StatusTooManyRequests || n.index.Charter() != logged {
			return
		}
	}
	n.noteDropped(fmt.Sprintf("an undone change of the charter no longer fits, and must be made again: %s: %v", change.Describe(), refusal))
	n.standing.Drop(change)
	n.saveStanding()
}
