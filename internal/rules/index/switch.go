package index

// This file puts an edition of geozones in force, all or nothing.
//
// Its zones have been staged (sheaves.go), so they are decoded, checked, weighed and paid for. What is left for the
// ordered step is to check every id and the quota, and then to write. A small edition is written at once, and reads
// wait meanwhile. A large one is written in instalments (instalments.go), and its provider then rests before the next.

import (
	"iter"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/rules/geo"
)

const (
	// MaxLifts is the most zones that one edition lifts.
	MaxLifts = 1 << 17
	// switchZoneWork is the part of Bill.Work for each zone that a Switch writes.
	switchZoneWork = 10_000
	// checkedPerZone is how many zones a Switch checks in the time of writing one.
	checkedPerZone = 32
	// A Switch of over fewZones is large. After one, its provider rests for restTimes as long as that work before the next.
	fewZones, restTimes = 200, 20
	// partsPerZone is how many more parts of zones take about as long to write as one zone.
	partsPerZone = 12
)

// Switch makes an authority's set hold a sheaf's zones, and lifts others. It does all of that or none.
// Any verdict but Superseded and TooFast uses the sheaf up.
type Switch struct {
	Named

	Authority, Set string
	Sheaf          Sheaf
	// Zones is how many of the sheaf's it takes. One that replaces a restriction keeps its admissions, unless it is in Strangers.
	Zones            int
	Lifts, Strangers []ID
	// Covered are changed zones whose sky may pass to a later one of the sheaf: see covers.go. Instalments cover all that move.
	Covered []ID
	// Parts is at least the sum of the zones' ExtraParts. Version 4 has neither this nor Covered.
	Parts uint32
	// Follows names the SetEdition that the file was compared with. If the set has another, the verdict is Behind.
	Follows uint64
	// Sender is an id that stands for the set and the operator. The command is Superseded by a verdict on Sender
	// since Basis. It leaves no such verdict itself, since editions have an order of their own.
	Sender ID
	Basis  uint64
	// Abandons only drops the sheaf.
	Abandons bool
	// Label decides nothing. The verdict gives it back, so that a repeat of the call is told truly what was done.
	Label ImportLabel

	// readDates count only in version 4: see editions_sets.go.
	readDates *importDates
}

// ImportLabel says which import a Switch is for. Version 4 has none, so there it is read as zero.
type ImportLabel struct {
	// File is a keyed hash of the import's file.
	File ID
	// Lost is set if the import has lost a race, and so only closes sky.
	Lost bool
}

// ZoneChange is what a Switch did to one restriction.
type ZoneChange struct {
	ID   ID
	Zone string
	// Was and Is say whether the restriction stood before, and whether it does now.
	Was, Is bool
}

func (c *Switch) fence() (ID, uint64, bool) { return c.Sender, c.Basis, false }

func (c *Switch) fields(k *codec) {
	c.Sheaf.fields(k)
	k.text(&c.Authority)
	k.text(&c.Set)
	number(k, &c.Zones)
	list(k, &c.Lifts, MaxLifts, func(id *ID) { k.array(id[:]) })
	list(k, &c.Strangers, MaxSheafZones, func(id *ID) { k.array(id[:]) })
	c.dateFields(k)
	number(k, &c.Follows)
	k.array(c.Sender[:])
	number(k, &c.Basis)
	k.flag(&c.Abandons)
	if k.gated >= 5 {
		k.array(c.Label.File[:])
		k.flag(&c.Label.Lost)
		list(k, &c.Covered, MaxSheafZones, func(id *ID) { k.array(id[:]) })
		number(k, &c.Parts)
	}
}

func (c *Switch) prepare(_ *state, party string) step {
	if c.Zones < 0 || c.Zones > MaxSheafZones {
		return answer(because(Invalid, "an edition may add and change %d zones", MaxSheafZones))
	}
	lifts, strangers := sortedIDs(c.Lifts), sortedIDs(c.Strangers)
	return func(s *state) *Verdict {
		a, refusal := s.accounts[party], c.admit(s, party)
		if refusal != nil && refusal.Outcome == Superseded {
			return refusal
		} else if v := c.pay(s, a); v != nil {
			return v
		}
		e := &edit{Switch: c, s: s, account: a, strangers: strangers}
		if !c.isInInstalments(s) {
			return e.atOnce(refusal)
		}
		w := &instalments{sheaf: c.Sheaf, zones: c.Zones, seq: s.seq, chore: dropping}
		if refusal == nil {
			refusal = e.plan(s.sheaves.list(party, c.Sheaf, c.Zones))
		}
		if refusal != nil {
			s.setInstalments(a, w)
			return refusal
		}
		w.chore, w.authority, w.set, w.lifts, w.strangers = closing, c.Authority, c.Set, lifts, strangers
		w.after, w.leavingBytes, w.covers = s.cursor, e.leavingBytes, a.brand.On(s.unusedID(newToken(c.Sheaf.Nonce, s.seq)))
		s.setInstalments(a, w)
		return e.conclude()
	}
}

func (c *Switch) isInInstalments(s *state) bool { return c.IsLarge() && s.writesInInstalments() }

// IsLarge reports whether c needs its provider to have rested, and to have no instalments left.
func (c *Switch) IsLarge() bool { return c.size() > fewZones }

// size is the command's work, in zones. A cover is written twice.
func (c *Switch) size() int64 {
	return int64(c.Zones+len(c.Lifts)+2*len(c.Covered)) + int64(c.Parts/partsPerZone)
}

// ExtraParts counts a zone's stacks after the first. A switch's time grows with those, and not with vertices or daily times.
func ExtraParts(zone *geo.Plan) (parts uint32) {
	for i := 1; i < zone.Len(); i++ {
		if zone.Leads(i) {
			parts++
		}
	}
	return parts
}

// mustWait reports whether unfinished instalments need c's set or its sheaf, or have the place of its own.
func (c *Switch) mustWait(s *state, a *account) bool {
	if w := a.instalments; w != nil && (w.sheaf == c.Sheaf || c.isInInstalments(s)) {
		return true
	}
	return !c.Abandons && s.halfWritten.Load().writesTo(c.Authority, c.Set) != nil
}

// pay charges for the command's work, or refuses a large one whose provider has yet to rest.
func (c *Switch) pay(s *state, a *account) *Verdict {
	if c.mustWait(s, a) {
		return halfWritten()
	}
	work := switchZoneWork * c.size()
	if c.isInInstalments(s) {
		work /= checkedPerZone
	}
	if c.IsLarge() {
		if s.clock.Run < a.restsUntil {
			return because(TooFast, "the provider has just switched to another large edition: try again shortly")
		}
		s.mu.Lock()
		a.restsUntil = s.clock.Run + c.Rest().Microseconds()
		s.mu.Unlock()
	}
	if s.paid != nil {
		s.paid.worked += work
	}
	return nil
}

// Rest is how long a provider rests after c, if that is large. Even a busy machine has applied c by then.
func (c *Switch) Rest() time.Duration { return restTimes * time.Duration(switchZoneWork*c.size()) }

// RestBefore returns how long party must still rest before it may send c.
func (x *Index) RestBefore(party string, c *Switch) time.Duration {
	if !c.IsLarge() {
		return 0
	}
	until := fromAccount(x, party, func(a *account) int64 { return a.restsUntil })
	return time.Duration(max(0, until-x.state.Load().shownSteady.Load())) * time.Microsecond
}

// admit gives any verdict that does not depend on the zones.
func (c *Switch) admit(s *state, party string) *Verdict {
	if c.Abandons {
		return because(Gone, "the sheaf is abandoned")
	}
	if v := s.rules.Load().checkAuthority(party, c.Authority); v != nil {
		return v
	}
	switch {
	case c.beganTooEarly(s):
		return because(WrongToken, "the set has been changed since this import began")
	case !s.fence.clear(scoped(party, c.Sender), c.Basis):
		return because(Superseded, "a later attempt has been answered, or this one is too old: build it again")
	case !s.sets.editionOf(s.version(), c.Authority, c.Set, s.seq-1).Is(c.Follows):
		return because(Behind, "the set has changed meanwhile: compare the file again")
	}
	return nil
}

// edit is a Switch with the writes that it comes to.
type edit struct {
	*Switch
	s       *state
	account *account
	// strangers is Switch.Strangers, sorted.
	strangers []ID
	// steps has one for each staged zone, and then one for each lift.
	steps []zoneStep
	// leavingBytes is what the provider's replaced and lifted zones store.
	leavingBytes int64
}

// zoneStep is what an edition does with one id.
type zoneStep struct {
	ZoneChange
	old row
	// zone is the staged one, or nil for a lift.
	zone                        *Entry
	parts                       uint32
	arrivingBytes, leavingBytes int64
	refusal                     *Verdict
}

// plan works out every write, or gives the verdict that refuses them all. It changes nothing.
func (e *edit) plan(sheaf []*Entry) *Verdict {
	if len(sheaf) != e.Zones {
		return sheafLapsed()
	}
	e.steps = make([]zoneStep, len(sheaf)+len(e.Lifts))
	for n, zone := range sheaf {
		e.steps[n].zone = zone
	}
	for n, id := range e.Lifts {
		e.steps[len(sheaf)+n].ID = id
	}
	var workers sync.WaitGroup // Each zone costs a few cache misses, and there may be 180,000.
	for some := range slices.Chunk(e.steps, max(fewZones, len(e.steps)/runtime.GOMAXPROCS(0)+1)) {
		workers.Go(func() {
			for n := range some {
				some[n].refusal = e.examine(&some[n])
			}
		})
	}
	workers.Wait()
	return e.addUp()
}

// examine fills in a step. Any goroutine may call it, while the ordered step waits.
func (e *edit) examine(step *zoneStep) *Verdict {
	zone := step.zone
	if zone != nil {
		step.ID, step.parts = zone.Flight, ExtraParts(zone.Plan)
	}
	step.old = e.s.row(step.ID)
	was := step.old.entry
	switch {
	case was == nil && zone != nil && e.s.deeds.isRivals(e.account.id, step.ID):
		return notYours()
	case was != nil && (was.Source != FromRaw || was.Authority != e.Authority): // Only a restriction has an authority.
		return notYours()
	case was != nil && was.Set() != e.Set && e.s.version() >= 5: // No edition of this set stands for it.
		return because(Behind, "a restriction outside the set has the id of a zone: compare the file again")
	case was != nil && was.Owner == e.account.id:
		step.leavingBytes = was.storedBytes()
	}
	if step.Was = was != nil; step.Was {
		step.Zone = was.Notice.zone()
	}
	if step.Is = zone != nil && !e.s.hasRunOut(zone); step.Is {
		step.Zone, step.arrivingBytes = zone.Notice.zone(), zone.storedBytes()
		step.arrivingBytes += int64(len(keptAdmits(was, isAmong(e.strangers, step.ID))) * len(ID{}))
	}
	return nil
}

// addUp gives the first refusal among the steps, or that of the quota.
func (e *edit) addUp() *Verdict {
	var parts uint32
	var arrivingBytes int64
	named := make(map[ID]struct{}, len(e.steps))
	for n := range e.steps {
		step := &e.steps[n]
		parts, named[step.ID] = parts+step.parts, struct{}{}
		switch zone := step.zone; {
		case parts > e.Parts && e.s.version() >= 5:
			return because(Behind, "the sheaf has more parts than were paid for: compare the file again")
		case zone != nil && (zone.Authority != e.Authority || zone.Set() != e.Set):
			return because(Invalid, "the sheaf has a zone of another set")
		case len(named) <= n:
			return because(Invalid, "the edition names a restriction twice")
		case step.refusal != nil:
			return step.refusal
		}
		arrivingBytes, e.leavingBytes = arrivingBytes+step.arrivingBytes, e.leavingBytes+step.leavingBytes
	}
	quotaMiB, grown := e.s.rules.Load().quotas(e.account.id).StoredMiB, arrivingBytes-e.leavingBytes
	if grown > 0 && e.account.usage.StoredBytes+grown > quotaMiB<<20 {
		return because(OverQuota, "%s may store %d MiB of plans: cancel some, or import fewer zones", e.account.id, quotaMiB)
	}
	return nil
}

// hasRunOut reports whether a zone's times have, while it was staged.
func (s *state) hasRunOut(zone *Entry) bool {
	_, end := zone.Plan.Span()
	return end <= s.clock.Now
}

// keptAdmits returns the admissions that a zone takes over from old, which may be nil.
func keptAdmits(old *Entry, isStranger bool) []ID {
	if old == nil || isStranger {
		return nil
	}
	return old.Notice.admits()
}

// restriction makes the version that a staged zone puts in the place of old, which may be nil.
func (s *state) restriction(zone, old *Entry, isStranger bool) *Entry {
	_, end := zone.Plan.Span()
	next := &Entry{
		ID: zone.Flight, Kind: Restriction, Source: FromRaw, Owner: zone.Owner, Custodian: zone.Owner, Token: newToken(zone.ID, s.seq),
		Plan: zone.Plan, Fingerprint: zone.Fingerprint, Authority: zone.Authority, Notice: zone.Notice,
		StateSince: s.clock.Present(), Expires: end, weight: zone.weight,
	}
	if old == nil {
		return next
	}
	next.Replaced, next.StateSince = old.Token, old.StateSince
	if admits := keptAdmits(old, isStranger); len(admits) > 0 {
		notice := *zone.Notice
		notice.Admits = slices.Clip(admits)
		next.Notice, next.Fingerprint = &notice, Fingerprint{}
	}
	return next
}

// The order in which a small edition is written, and any is reported.
var (
	added    = ZoneChange{Is: true}
	replaced = ZoneChange{Was: true, Is: true}
	lifted   = ZoneChange{Was: true}
)

// stepsLike yields the steps that are one of those three.
func (e *edit) stepsLike(kinds ...ZoneChange) iter.Seq[*zoneStep] {
	return func(yield func(*zoneStep) bool) {
		for _, kind := range kinds {
			for n := range e.steps {
				if step := &e.steps[n]; step.Was == kind.Was && step.Is == kind.Is && !yield(step) {
					return
				}
			}
		}
	}
}

// atOnce uses the sheaf up, and makes the writes unless there is a refusal. New zones come first
// and lifts last, so that a stream too shows a zone's sky taken before it shows it given up.
func (e *edit) atOnce(refusal *Verdict) *Verdict {
	s, sheaf := e.s, e.s.sheaves.list(e.account.id, e.Sheaf, e.Zones)
	for _, zone := range sheaf {
		s.sheaves.remove(zone)
	}
	if refusal == nil {
		refusal = e.plan(sheaf)
	}
	if refusal != nil {
		return refusal
	}
	defer s.holdReads()()
	covers := e.putCovers()
	for step := range e.stepsLike(added, replaced) {
		s.write(step.old, s.restriction(step.zone, step.old.entry, isAmong(e.strangers, step.ID)), newShape(step.zone.Plan))
		s.fenceZone(e.account, step.ID)
	}
	for _, id := range covers {
		s.close(s.row(id), Cancelled)
	}
	for step := range e.stepsLike(lifted) {
		s.close(step.old, Cancelled)
		s.fenceZone(e.account, step.ID)
	}
	return e.conclude()
}

// fenceZone keeps a late try about a zone from landing now.
func (s *state) fenceZone(a *account, id ID) {
	s.fence.pass(scoped(a.id, id), s.seq, s.seq, s.clock.Run)
}

// conclude makes the edition the set's, and gives the verdict.
func (e *edit) conclude() *Verdict {
	s, v := e.s, &Verdict{Outcome: Done, Switched: make([]ZoneChange, 0, len(e.steps)), Label: new(e.Label)}
	for step := range e.stepsLike(added, replaced, lifted) {
		v.Switched = append(v.Switched, step.ZoneChange)
	}
	if s.version() >= 5 {
		s.fence.pass(importsInto(e.account.id, e.Authority, e.Set), s.seq, s.seq, s.clock.Run)
	}
	s.changeSet(e.Authority, e.Set, e.dates().began)
	return v
}

// holdReads makes lockWhole wait, until release is called.
func (s *state) holdReads() (release func()) {
	over := make(chan struct{})
	s.mu.Lock()
	s.switching = over
	s.mu.Unlock()
	return func() {
		s.mu.Lock()
		s.switching = nil
		s.mu.Unlock()
		close(over)
	}
}

// lockWhole read-locks mu at a moment when no Switch is half done. Any read of more than one entry takes its moment so.
func (s *state) lockWhole() {
	for s.mu.RLock(); s.switching != nil; s.mu.RLock() {
		over := s.switching
		s.mu.RUnlock()
		<-over
	}
}
