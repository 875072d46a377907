package provider

// This file makes the index hold one edition of an authority's set of geozones.
//
// Each zone is one restriction, whose id follows from its name. The index is the only
// record of a set, so an import that was cut short is finished by sending it again, to any node.
//
// Sky that both editions close is closed throughout, even where it passes from one zone to
// another. An import takes three steps, and finishes each before the next:
//
//  1. It publishes the new zones, and a stand-in with the old volumes of each zone whose sky passes to another that changes.
//  2. It changes those zones.
//  3. It lifts the stand-ins, and the zones that have gone. See geozones_standins.go.
//
// Only a set's latest import can write: see index.Import. An import takes its turn on its request's
// basis, so one that was sent before another took its own is refused. Sent again, it learns from that
// one's note which of them reached a node first, and the earlier gives up.
//
// An import counts as made when its call's first try reached a node, and all else comes after it. So it
// leaves alone a zone that has been replaced or lifted by hand since, and goes on through any other change.
// If its node cannot tell, as after catching up from a snapshot, it stops.

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/geozone"
	"github.com/airpact/airpact/internal/rules/index"
)

// importWrites is the most writes that an import has under way. Together they
// have no more vertices than one plan may, so they hold up a clearance no longer than one could.
const importWrites = 64

// importStepWait bounds each wait for the pool or the book, so that a node which is cut off answers as soon as for any other request.
const importStepWait = 4 * time.Second

// Import is one authority's import into one set.
type Import struct {
	p              *Provider
	authority, set string
	// These are the three steps.
	adds     []*index.Commit
	standIns []standIn
	changes  []*index.Commit
	lifts    []zoneSky
	// wanted has the edition's zones, but for those that it has found unchanged.
	wanted map[index.ID]zoneSky
	// kept has the restrictions that are not lifted after all, each with the zone that was to take over its sky.
	kept map[index.ID]string
	// keepsAdmits has the zones that keep the flights that they admit.
	keepsAdmits map[index.ID]bool
	// began is the Seq at which the call first had its turn, and arrived the one at which it first reached a node. Each is 0 until it is known.
	began, arrived uint64
	// suspended is the refusal of a suspended caller's repeat, for which Run changes nothing.
	suspended error

	// stopKeeping ends KeepBasis.
	stopKeeping func()

	mu   sync.Mutex
	turn index.Import
	// left has the restrictions that it has left alone.
	left map[string]bool
}

// BeginImport checks that the caller may import, before its file is read.
func (p *Provider) BeginImport(ctx context.Context, c Caller, set string) (*Import, error) {
	authority, err := p.authorityOf(ctx, c, index.ID{})
	if err == nil {
		err = cmp.Or(CheckName("id", set), p.poolReady())
	}
	m := &Import{p: p, authority: authority, set: set, stopKeeping: func() {}}
	if err == nil {
		err = m.checkSuspension(ctx, c)
	}
	return m, err
}

// Recheck is BeginImport again, for a caller whose rights may have changed while its file arrived.
func (m *Import) Recheck(ctx context.Context, c Caller) error {
	again, err := m.p.BeginImport(ctx, c, m.set)
	m.suspended = again.suspended
	return err
}

// checkSuspension refuses a suspended caller, unless it repeats a call that has had its turn, and so may have finished.
func (m *Import) checkSuspension(ctx context.Context, c Caller) error {
	refusal := m.p.refuseSuspended(ctx, c, index.ID{})
	if _, repeats := attempts.CallOf(ctx); repeats == 0 || !isForbidden(refusal) {
		return refusal
	}
	freshCtx, cancel := context.WithTimeout(ctx, importStepWait)
	defer cancel()
	if err := m.p.Fresh(freshCtx); err != nil {
		return err
	}
	if m.recallBeginning(ctx) != nil || m.began == 0 {
		return refusal
	}
	m.suspended = refusal
	return nil
}

// answerIfDone gives a suspended caller's repeat its answer, if nothing is left to do. It takes no turn.
func (m *Import) answerIfDone(ctx context.Context, file *geozone.File) (*client.Imported, error) {
	done, err := m.compare(file)
	m.keepOrphanedSky()
	if err != nil || len(m.adds)+len(m.changes)+len(m.lifts) > 0 {
		return nil, m.suspended
	}
	if err := m.keepAnswer(ctx, done); err != nil {
		return nil, err
	}
	return m.noteLeft(done), nil
}

// Authority returns whose import it is.
func (m *Import) Authority() string { return m.authority }

// NewScratch returns a file to hold the upload until it is read.
func (m *Import) NewScratch() (*book.Scratch, error) { return m.p.book.NewScratch() }

// KeepBasis keeps the request's basis good while its file arrives and is read. Run ends that, and so does stop.
func (m *Import) KeepBasis(ctx context.Context) (stop func()) {
	m.stopKeeping = m.p.proposer.KeepBasis(ctx, m.idOf(m.set))
	return m.stopKeeping
}

// Arrive marks the import's beginning, before its file is read. Changes by hand are remembered from then until stop is called.
func (m *Import) Arrive(ctx context.Context) (stop func(), err error) {
	stop = m.p.index.KeepChangesByHand(m.p.id)
	ctx, cancel := context.WithTimeout(ctx, importStepWait)
	defer cancel()
	if err = m.p.Fresh(ctx); err == nil {
		m.arrived, err = m.p.firstArrival(ctx, m.p.index.Seq())
	}
	return stop, err
}

// Run replaces the set by a file's zones. A dry run only says what that would do.
func (m *Import) Run(ctx context.Context, file *geozone.File, dry bool) (*client.Imported, error) {
	m.stopKeeping()
	defer m.p.index.KeepChangesByHand(m.p.id)()
	freshCtx, cancel := context.WithTimeout(ctx, importStepWait)
	defer cancel()
	if err := m.p.Fresh(freshCtx); err != nil {
		return nil, err
	}
	if err := m.recallBeginning(ctx); err != nil {
		return nil, err
	}
	if m.suspended != nil {
		return m.answerIfDone(ctx, file)
	}
	if dry || !file.ValidFrom.IsZero() { // A file that is refused must not end another import.
		if done, err := m.compare(file); dry || err != nil {
			return done, err
		}
	}
	if err := m.takeTurn(ctx); err != nil {
		return nil, err
	}
	done, tooEarly := m.compare(file)
	if tooEarly != nil {
		return nil, failure(http.StatusPreconditionFailed, "wrong_token", "another import changed the set as this one began, and may be part done: %v", tooEarly)
	}
	if err := m.keepAnswer(ctx, done); err != nil {
		return nil, err
	}
	if err := m.write(attempts.AsDuty(ctx)); err != nil { // Its turn stands for its basis from here on.
		stopped := *unknownOutcome()
		if cause, ok := errors.AsType[*Error](afterProposal(err)); ok && cause.Status != http.StatusNotFound {
			stopped = *cause
		}
		promisesNoChange := stopped.Status == http.StatusBadRequest || stopped.Status == http.StatusForbidden || stopped.Status == http.StatusTooEarly
		if promisesNoChange && len(m.adds)+len(m.changes)+len(m.lifts) > 1 {
			stopped.Status = http.StatusPreconditionFailed
		}
		stopped.Message = "the import may be part done, and sending it again finishes it: " + stopped.Message
		return nil, &stopped
	}
	return m.noteLeft(done), nil
}

// recallBeginning sets began, if a try of the request's call has had a turn.
func (m *Import) recallBeginning(ctx context.Context) error {
	call, repeats := attempts.CallOf(ctx)
	if repeats == 0 {
		return nil
	}
	first, sure := m.p.index.FirstTry(m.p.id, m.p.secret.callName(call))
	if !sure {
		return errCallForgotten
	}
	m.began = first
	return nil
}

// leaves reports whether a restriction is known to have been replaced or lifted by hand since the import began.
func (m *Import) leaves(id index.ID) bool { return errors.Is(m.mayWrite(id), errLeftAlone) }

// mayWrite returns nil only if a restriction has surely not been changed by hand since the import began.
func (m *Import) mayWrite(id index.ID) error {
	since := min(cmp.Or(m.arrived, m.began), cmp.Or(m.began, m.arrived))
	if since == 0 {
		return nil
	}
	switch changed, sure := m.p.index.ChangedByHand(m.p.id, id, since); {
	case !sure:
		return errChangesForgotten
	case !changed:
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.left[id.String()] = true
	return errLeftAlone
}

// takeTurn ends any earlier import of the set. Its command changes nothing else, since no entry has that id.
func (m *Import) takeTurn(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, importStepWait)
	defer cancel()
	if err := m.p.proposer.GuardRecord(ctx, 0, index.UndoesWithdrawal); err != nil { // Any import may undo another.
		return Explain(err)
	}
	if err := m.yieldToLater(ctx); err != nil {
		return err
	}
	retract, err := m.noteTurn(ctx)
	if err != nil {
		return err
	}
	m.turn.Set = m.idOf(m.set)
	v, err := m.p.order(ctx, replica.Ordinary, func(basis uint64) index.Command {
		return &index.Close{ID: m.turn.Set, Basis: basis, State: index.Cancelled, Source: index.FromRaw, Authority: m.authority}
	})
	if err != nil {
		retract()
		return err
	}
	err = m.recallBeginning(ctx)
	m.turn.Since, m.began = v.Seq, cmp.Or(m.began, v.Seq)
	return cmp.Or(err, m.yieldToLater(ctx)) // A later import may have left its note meanwhile.
}

// turnAt notes a Seq at which the import still had its turn, and returns the turn for its next write.
func (m *Import) turnAt(seq uint64) index.Import {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.turn.Since = max(m.turn.Since, seq)
	return m.turn
}

func (m *Import) idOf(parts ...any) index.ID {
	return m.p.brand.On(index.ImportedID(m.authority, parts...))
}

// sameZone maps the ids that different providers give one zone to the same id.
func sameZone(id index.ID) index.ID { return index.Brand{}.On(id) }

// held returns the restrictions of the set. Some may be from a provider that vouched for its authority before.
func (m *Import) held() map[index.ID]*index.Entry {
	held, prefix := map[index.ID]*index.Entry{}, m.set+"/"
	entries, _ := m.p.index.All()
	for e := range entries {
		if e.Notice != nil && e.Authority == m.authority && strings.HasPrefix(e.Notice.Zone, prefix) {
			held[e.ID] = e
		}
	}
	return held
}

// compare works out the three steps, or refuses a file that would change or lift a zone before it is valid.
// A zone keeps the flights that it admits.
func (m *Import) compare(file *geozone.File) (*client.Imported, error) {
	m.adds, m.changes, m.lifts, m.keepsAdmits, m.left = nil, nil, nil, map[index.ID]bool{}, map[string]bool{}
	m.standIns, m.wanted = nil, map[index.ID]zoneSky{}
	var changing []*index.Entry
	zones, early := file.Zones, !file.ValidFrom.IsZero()
	done, gone := &client.Imported{Zones: []client.ImportedZone{}}, m.held()
	inherited := map[index.ID]index.ID{}
	// Earlier releases named namesakes by their place in the file, as R12 and R12#2.
	// So a name that had a second, and has none now, may be another zone's.
	lostSecond := map[string]bool{}
	for id, e := range gone {
		inherited[sameZone(id)], lostSecond[e.Notice.Zone] = id, true
	}
	for _, zone := range zones {
		delete(lostSecond, m.set+"/"+zone.Name)
	}
	for _, zone := range zones {
		told := client.ImportedZone{Zone: m.set + "/" + zone.Name, Change: client.ZoneSkipped, Notes: zone.Notes}
		id := m.idOf(told.Zone)
		if gone[id] == nil {
			id = cmp.Or(inherited[sameZone(id)], id)
		}
		switch old := m.p.index.Get(id); {
		case zone.Plan != nil && m.leaves(id):
			m.wanted[id] = zoneSky{id, told.Zone, zone.Plan}
			fallthrough
		case early && gone[id] != nil && zone.Continues(gone[id]):
			told.Restriction, told.Change = id.String(), client.ZoneUnchanged
			delete(gone, id)
		case zone.Plan != nil:
			notice := index.Notice{Reason: zone.Reason, Zone: told.Zone, Schedule: zone.Schedule}
			if !lostSecond[told.Zone+"#2"] {
				notice.Admits, m.keepsAdmits[id] = noticeOf(old).Admits, true
			}
			told.Restriction, told.Change = id.String(), m.bring(old, m.p.restriction(m.authority, id, index.Token{}, zone.Plan, notice))
			if told.Change == client.ZoneChanged {
				changing = append(changing, old)
			}
			if told.Change != client.ZoneUnchanged {
				m.wanted[id] = zoneSky{id, told.Zone, zone.Plan}
			}
			delete(gone, id)
		}
		done.Zones = append(done.Zones, told)
	}
	for _, old := range m.givingSky(changing) {
		s := m.standInFor(old)
		m.standIns, m.lifts = append(m.standIns, s), append(m.lifts, zoneSky{s.ID, s.Notice.Zone, s.Plan})
		delete(gone, s.ID)
	}
	for id, e := range gone {
		change := client.ZoneUnchanged
		if !m.leaves(id) {
			m.lifts, change = append(m.lifts, zoneSky{id, e.Notice.Zone, e.Plan}), client.ZoneLifted
		}
		if sameZone(id) == sameZone(m.idOf(e.Notice.Zone)) { // Any other is a stand-in that an earlier try left.
			done.Zones = append(done.Zones, client.ImportedZone{Zone: e.Notice.Zone, Restriction: id.String(), Change: change})
		}
	}
	if early && len(m.changes)+len(m.lifts) > 0 {
		return nil, invalid("file", "is not valid until %s, so it cannot yet change or lift zones; until then, import it under another name",
			file.ValidFrom.UTC().Format("2006-01-02 15:04Z"))
	}
	slices.SortStableFunc(done.Zones, func(a, b client.ImportedZone) int { return strings.Compare(a.Zone, b.Zone) })
	return done, nil
}

// bring puts a zone's commit into the step that it needs, if any, and says which.
func (m *Import) bring(old *index.Entry, commit *index.Commit) string {
	switch {
	case old == nil:
		m.adds = append(m.adds, commit)
		return client.ZoneAdded
	case old.Fingerprint == commit.Fingerprint, // The index clears that when an admission ends.
		m.p.restriction(m.authority, old.ID, index.Token{}, old.Plan, noticeOf(old)).Fingerprint == commit.Fingerprint:
		return client.ZoneUnchanged
	}
	commit.IfMatch = old.Token
	m.changes = append(m.changes, commit)
	return client.ZoneChanged
}

func (m *Import) write(ctx context.Context) error {
	vertices := func(c *index.Commit) int { return c.Plan.Vertices() }
	err := writeAll(ctx, m.adds, vertices, m.publish)
	if err == nil {
		err = writeAll(ctx, m.standIns, func(s standIn) int { return s.Plan.Vertices() }, m.publishStandIn)
	}
	if err == nil {
		err = writeAll(ctx, m.changes, vertices, m.publish)
	}
	if err != nil {
		return err
	}
	m.keepOrphanedSky()
	return writeAll(ctx, m.lifts, func(zoneSky) int { return 0 }, m.lift)
}

// errLeftAlone ends the attempts at one zone. Each attempt asks anew, since the fence refuses it only for a change after its basis.
var errLeftAlone = errors.New("the zone was changed by hand")

var errChangesForgotten = failure(http.StatusGatewayTimeout, "outcome_unknown",
	"this node cannot tell which zones have been changed by hand since the import began, and a new import would undo such changes")

// publish adds or changes one restriction, which may have had an admission, a renewal or its end since compare.
func (m *Import) publish(ctx context.Context, c *index.Commit) error {
	return m.publishFor(ctx, c, index.ID{})
}

// publishFor is publish for the stand-in of a zone, if one is named. That admits what the zone does as it lands.
func (m *Import) publishFor(ctx context.Context, c *index.Commit, zone index.ID) error {
	p, left := m.p, false
	defer p.index.EndWrite()
	if err := p.beginWrite(ctx, replica.Ordinary, c.ID, c.Repeats); err != nil {
		return err
	}
	v, err := p.decideCommit(ctx, replica.Ordinary, c, func(basis uint64, _ *index.Verdict) (index.Command, error) {
		if err := m.mayWrite(c.ID); err != nil {
			left = errors.Is(err, errLeftAlone)
			return nil, err
		}
		var copied index.Token
		if zone != (index.ID{}) {
			e := p.index.Get(zone)
			if left = e == nil || m.leaves(zone); left { // A zone that has ended or been changed by hand needs none.
				return nil, errLeftAlone
			}
			notice := *c.Notice
			notice.Admits, copied = noticeOf(e).Admits, e.Token
			*c = *p.restriction(m.authority, c.ID, c.IfMatch, c.Plan, notice)
		}
		switch e := p.index.Get(c.ID); {
		case e == nil:
			c.IfMatch = index.Token{}
		case e.Token != c.IfMatch && !c.Repeats(e):
			notice := *c.Notice
			if m.keepsAdmits[c.ID] {
				notice.Admits = noticeOf(e).Admits
			}
			*c = *p.restriction(m.authority, c.ID, e.Token, c.Plan, notice)
		}
		c.Basis, c.Import = basis, m.turnAt(0)
		c.Import.Zone, c.Import.Copied = zone, copied
		return c, nil
	}, func(v *index.Verdict) bool {
		outdated := v.Outcome == index.WrongToken && v.Entry != nil // With no entry, it has lost its turn.
		return isTemporary(v) || outdated || v.Outcome == index.NeedsToken || v.Outcome == index.NotFound
	})
	switch {
	case left:
		return nil
	case err != nil:
		return err
	case !v.Outcome.OK():
		return p.refusal(ctx, v, c, nil)
	}
	m.turnAt(c.Basis)
	p.outdateRemoval(ctx, v)
	return nil
}

func (m *Import) lift(ctx context.Context, o zoneSky) error {
	id, left := o.id, false
	v, err := m.p.decide(ctx, replica.Ordinary, func(basis uint64, _ *index.Verdict) (index.Command, error) {
		if err := m.mayWrite(id); err != nil {
			left = errors.Is(err, errLeftAlone)
			return nil, err
		}
		return &index.Close{ID: id, Basis: basis, State: index.Cancelled, Source: index.FromRaw, Authority: m.authority, Import: m.turnAt(0)}, nil
	}, isTemporary)
	switch {
	case left:
		return nil
	case err != nil:
		return err
	case !v.Outcome.OK() && v.Outcome != index.NotFound:
		return verdictError(v)
	}
	m.turnAt(v.Seq)
	return nil
}

// writeAll makes writes side by side, and stops at the first that fails. One that finds the node busy waits its turn.
func writeAll[T any](ctx context.Context, items []T, vertices func(T) int, write func(context.Context, T) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	room := semaphore.NewWeighted(geo.MaxVertices)
	for _, item := range items {
		size := int64(max(vertices(item), geo.MaxVertices/importWrites))
		if room.Acquire(groupCtx, size) != nil {
			break
		}
		group.Go(func() error {
			defer room.Release(size)
			ctx, cancel := context.WithTimeout(groupCtx, importStepWait)
			defer cancel()
			for {
				err := write(ctx, item)
				if e, ok := errors.AsType[*Error](err); !ok || e.Status != http.StatusTooManyRequests || ctx.Err() != nil {
					return err
				}
				attempts.Pause(ctx, attempts.RetryPause)
			}
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
