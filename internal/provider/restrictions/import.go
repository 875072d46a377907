package restrictions

// This file imports one edition of an authority's set of geozones.
//
// An import compares its file with the set (compare.go), stages the zones that differ, and switches to them in
// one command. So it is all or nothing, and one that is cut short leaves nothing to finish.
//
// An import that changes or lifts a zone must name the edition that it replaces, so one that was held up on its
// way opens nothing that a newer edition closed. One that only adds zones opens no sky, so it never loses a race.
// One that does lose still closes its sky (lost.go).

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/geozone"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// stagesAtOnce is the most zones that an import has on their way. Together they
	// have no more vertices than one plan may, so they hold up a clearance no longer than one could.
	stagesAtOnce = 64
	// stepWait bounds each wait for the pool, so that a node which is cut off answers as soon as for any other request.
	stepWait = 4 * time.Second
	// starvedRests is the longest that an import waits for its node to apply its switch, in the rests that the switch earns.
	starvedRests = 10
)

var (
	errOtherFile = failure(http.StatusGatewayTimeout, "outcome_unknown",
		"an earlier try of this call imported zones that differ from this file's; to put this file in force, import it under a new key")
	errKeyReused = invalid(client.KeyHeader, "has been used to import another file, so nothing has changed; import this file under a new key")
	errNotStaged = failure(http.StatusServiceUnavailable, "no_majority",
		"this node could not get the zones to the pool; nothing has changed, so try again or use another node")
)

// Import is one try of an authority's import into one set.
type Import struct {
	*Desk
	authority, set string
	// sender stands for the set and the operator, in the index's fence.
	sender index.ID
	// replaces is the edition that the caller named, or "".
	replaces string
	// found is the edition that was in force when this try arrived.
	found uint64
	// earlier is the verdict with which an earlier try of the same call switched, or nil.
	// forgotten is set if this node cannot tell whether one did.
	earlier   *index.Verdict
	forgotten error
	// stopKeeping ends the keeping of the request's basis, which would not outlast a long upload.
	stopKeeping func()
}

// BeginImport admits an import that replaces an edition, before its file is read. The caller closes it.
func (d *Desk) BeginImport(ctx context.Context, c provider.Caller, set, replaces string) (*Import, error) {
	ctx, cancel := context.WithTimeout(ctx, stepWait)
	defer cancel()
	authority, err := d.authorityOf(ctx, c, index.ID{})
	if err == nil {
		err = cmp.Or(access.CheckName("id", set), provider.Explain(d.proposer.Ready()))
	}
	m := &Import{Desk: d, authority: authority, set: set, replaces: replaces, sender: d.senderOf(c, set)}
	if err == nil {
		err = m.admit(ctx, c)
	}
	inForce := d.index.SetEdition(authority, set)
	m.found = inForce.Until
	if err == nil && m.earlier == nil { // A try that was given up before the set's last change must not even add a zone.
		err = d.proposer.GuardRecord(ctx, attempts.OriginOf(ctx), inForce.Since, index.UndoesNothing)
	}
	if err != nil {
		return nil, provider.Explain(err)
	}
	m.stopKeeping = d.proposer.KeepBasis(ctx, m.sender)
	return m, nil
}

// senderOf returns an id that is no flight's, since no flight's name has a slash.
func (d *Desk) senderOf(c provider.Caller, set string) index.ID {
	return d.pool.PrivateID(c.Operator, "geozones/"+set)
}

// FenceImports ends the caller's earlier tries to import into a set, and no colleague's.
func (d *Desk) FenceImports(ctx context.Context, c provider.Caller, set string) error {
	return d.pool.Fence(ctx, d.senderOf(c, set))
}

// Close ends the import.
func (m *Import) Close() { m.stopKeeping() }

// Authority returns whose import it is.
func (m *Import) Authority() string { return m.authority }

// admit makes the index fresh, and refuses a suspended caller, unless its call has been carried out already.
func (m *Import) admit(ctx context.Context, c provider.Caller) error {
	ctx, cancel := context.WithTimeout(ctx, stepWait)
	defer cancel()
	if err := m.logs.Fresh(ctx); err != nil {
		return err
	}
	if m.recall(ctx); m.earlier != nil {
		return nil
	}
	return m.usage.RefuseSuspended(ctx, c, index.ID{})
}

func (m *Import) recall(ctx context.Context) {
	if m.earlier == nil {
		m.earlier, m.forgotten = m.repeats.Earlier(writes.CallOf(ctx))
	}
}

// Try says what Run would do, and changes nothing.
func (m *Import) Try(ctx context.Context, caller Standing, file *geozone.File) (*client.Imported, error) {
	if err := m.admitAgain(ctx, caller); err != nil {
		return nil, err
	}
	diff, err := m.compareWhole(ctx, file)
	if err != nil {
		return nil, err
	}
	err = cmp.Or(diff.clash, diff.checkDate(file))
	if m.replaces != "" {
		err = cmp.Or(err, m.checkEdition(diff))
	}
	return diff.answer(diff.changes, m.index.EditionName(m.authority, m.set, diff.from.Until)), err
}

// Standing returns an import's caller as it is at that moment, or why its credential is now refused.
type Standing func() (provider.Caller, error)

// admitAgain is for after each long wait: for the file, and for its zones to be staged. Either may take minutes,
// and a caller that was revoked or suspended meanwhile must not lift a zone.
func (m *Import) admitAgain(ctx context.Context, caller Standing) error {
	c, err := caller()
	if err != nil {
		return err
	}
	return m.admit(ctx, c)
}

// Run replaces the set by a file's zones.
func (m *Import) Run(ctx context.Context, caller Standing, file *geozone.File) (*client.Imported, error) {
	if err := m.admitAgain(ctx, caller); err != nil {
		return nil, err
	}
	for {
		diff, err := m.compareWhole(ctx, file)
		if m.recall(ctx); err != nil && (m.earlier != nil || m.forgotten != nil) {
			return nil, errUnfinished
		} else if err != nil {
			return nil, err
		}
		if m.earlier != nil {
			return m.onceWritten(ctx, func() (*client.Imported, error) { return m.answerRepeat(diff) })
		}
		// Any try of this call that has switched has changed the set.
		if _, firstTried := attempts.OriginOf(ctx).Named(); m.forgotten != nil && diff.from.Since > firstTried {
			return nil, m.forgotten
		}
		if err := cmp.Or(diff.clash, diff.checkDate(file)); err != nil {
			return nil, err
		}
		if refusal := m.checkEdition(diff); refusal != nil {
			if !m.hasLostARace(diff) {
				return nil, refusal
			}
			if diff = m.onlyClosing(diff); len(diff.stages) == 0 {
				return nil, refusal
			}
		}
		switch v, err := m.switchTo(ctx, caller, diff); {
		case err != nil:
			return nil, err
		case v.Outcome.OK():
			return m.onceWritten(ctx, func() (*client.Imported, error) { return m.answerSwitched(diff, v) })
		case v.Outcome != index.Behind:
			return nil, fail.OfVerdict(v)
		}
	}
}

// answerRepeat answers a call of which an earlier try has switched.
func (m *Import) answerRepeat(diff *difference) (*client.Imported, error) {
	// Version 4 did not note the file. This is no refusal, since one file can also read differently later.
	if !isLabelled(m.earlier) && diff.from.Is(m.earlier.Seq) && len(diff.changes) > 0 {
		return nil, errOtherFile
	}
	return m.answerSwitched(diff, m.earlier)
}

func isLabelled(v *index.Verdict) bool { return v.Label != nil && *v.Label != index.ImportLabel{} }

// answerSwitched answers with the verdict on the call's switch, which may be another try's.
func (m *Import) answerSwitched(diff *difference, v *index.Verdict) (*client.Imported, error) {
	switch {
	case !isLabelled(v):
	case v.Label.File != diff.label.File:
		return nil, errKeyReused
	case v.Label.Lost:
		return nil, m.lostRace(v.Switched)
	}
	return diff.answer(v.Switched, m.index.EditionName(m.authority, m.set, v.Seq)), nil
}

// switchTo stages a difference, and switches to that.
func (m *Import) switchTo(ctx context.Context, caller Standing, diff *difference) (v *index.Verdict, err error) {
	command := &index.Switch{
		Authority: m.authority, Set: m.set, Sheaf: m.index.NewSheaf(index.ID(uuid.New())), Zones: len(diff.stages),
		Lifts: diff.lifts, Strangers: diff.strangers, Follows: diff.from.Until, Sender: m.sender, Label: diff.label, Covered: needingCovers(diff.replaced),
	}
	for _, zone := range diff.stages {
		command.Parts += index.ExtraParts(zone.Plan)
	}
	defer func() {
		if unsent := err != nil && !attempts.MayStillLand(ctx); unsent && len(diff.stages) > 0 { // A sheaf lapses by itself too.
			m.pool.Announce(&index.Switch{Sheaf: command.Sheaf, Zones: command.Zones, Abandons: true})
		}
	}()
	if err := m.stage(attempts.AsDuty(ctx), command.Sheaf, diff.stages); err != nil {
		return nil, err
	}
	if err := m.proceedWhile(ctx, func() bool {
		return m.isSwitching() || command.IsLarge() && m.index.HasInstalments(m.proposer.Provider)
	}); err != nil {
		return nil, err
	}
	for m.index.RestBefore(m.proposer.Provider, command) > 0 && m.proposer.Ready() == nil && ctx.Err() == nil {
		attempts.Pause(ctx, attempts.RetryPause)
	}
	if err := m.admitAgain(ctx, caller); err != nil {
		return nil, err
	}
	m.stopKeeping()
	defer func() { m.stopKeeping = m.proposer.KeepBasis(ctx, m.sender) }()
	deciding, cancel := context.WithTimeout(ctx, stepWait)
	defer cancel()
	// A request with no basis waits a moment, to see whether it is a late try whose close is just behind.
	if err := m.proposer.GuardRecord(deciding, attempts.OriginOf(deciding), 0, index.UndoesWithdrawal); err != nil {
		return nil, provider.Explain(err)
	}
	command.Call = rand.Uint64() // A call that has a name puts that in its place.
	v, err = m.pool.Decide(deciding, replica.Ordinary, 0, func(basis uint64, _ *index.Verdict) (index.Command, error) {
		command.Basis = basis
		return command, nil
	}, func(v *index.Verdict) bool { return v.Outcome == index.Superseded || v.Outcome == index.TooFast })
	if hasStatus(err, http.StatusGatewayTimeout) {
		if late := m.awaitSwitch(ctx, command); late != nil {
			return late, nil
		}
	}
	return v, err
}

// awaitSwitch returns the verdict of a switch that lands after the log has given up waiting for it, or nil.
// A busy machine can take that long only to apply a large one. So the wait is one rest, counted
// from when the node has applied all that was committed as the log gave up.
func (m *Import) awaitSwitch(ctx context.Context, command *index.Switch) *index.Verdict {
	ctx, cancel := context.WithTimeout(ctx, starvedRests*command.Rest())
	defer cancel()
	committed, _ := m.pool.Progress()
	for since := time.Now(); ctx.Err() == nil && time.Since(since) < command.Rest(); attempts.Pause(ctx, attempts.RetryPause) {
		if _, applied := m.pool.Progress(); applied < committed {
			since = time.Now()
		}
		if v, _ := m.index.Recall(m.proposer.Provider, command.Call, command.Basis); v != nil && m.logs.Fresh(ctx) == nil {
			return v
		}
	}
	return nil
}

// stage sends zones side by side, and stops at the first that fails. They compete for their provider's rate of writes,
// so one may lose for longer than stepWait. It has not failed while others get through.
func (m *Import) stage(ctx context.Context, sheaf index.Sheaf, zones []*index.Stage) error {
	group, groupCtx := errgroup.WithContext(ctx)
	room := semaphore.NewWeighted(geo.MaxVertices)
	var staged atomic.Int64
	for number, zone := range zones {
		size := int64(max(zone.Plan.Vertices(), geo.MaxVertices/stagesAtOnce))
		if room.Acquire(groupCtx, size) != nil {
			return cmp.Or[error](group.Wait(), errNotStaged)
		}
		zone.Sheaf, zone.Number = sheaf, number
		group.Go(func() error {
			defer room.Release(size)
			for {
				before := staged.Load()
				crowded, err := m.stageOne(groupCtx, zone)
				if err == nil {
					staged.Add(1)
					return nil
				} else if !crowded || staged.Load() == before {
					return err
				}
			}
		})
	}
	return group.Wait()
}

// stageOne waits its turn if the node is busy. No outcome is unknown to the caller, since a sheaf changes nothing.
// crowded says that the zone was told to wait before it failed.
func (m *Import) stageOne(ctx context.Context, zone *index.Stage) (crowded bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, stepWait)
	defer cancel()
	again := func(v *index.Verdict) bool {
		crowded = crowded || v.Outcome == index.TooFast
		return writes.IsTemporary(v)
	}
	for {
		v, err := m.pool.Decide(ctx, replica.Ordinary, index.RareWork(zone), func(uint64, *index.Verdict) (index.Command, error) { return zone, nil }, again)
		switch {
		case err == nil:
			return false, fail.OfVerdict(v)
		case hasStatus(err, http.StatusGatewayTimeout):
			return crowded, errNotStaged
		case !hasStatus(err, http.StatusTooManyRequests):
			return crowded, err
		case ctx.Err() != nil:
			return true, err
		}
		attempts.Pause(ctx, attempts.RetryPause)
	}
}
