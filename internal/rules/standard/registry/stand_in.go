package registry

// This file judges an off-nominal write that a rival logs because the manager's own provider is down.
// It has the bounds that it would have there, and becomes a hazard of that rival's: see index.StandIn.

import (
	"cmp"
	"crypto/sha256"
	"math"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

// standInsFrom is the first pool version that has stand-ins. Delete it once that is the oldest live one.
const standInsFrom versions.Pool = 6

// sharedStandIns is how many stand-ins one provider keeps for those of a rival's drones that were never cleared to fly.
const sharedStandIns = 64

// TakesStandIns reports whether StandInFor may be proposed.
func (m *Machine) TakesStandIns() bool { return m.PoolVersion() >= standInsFrom }

// StandInFor returns the command that holds the volumes of an off-nominal write by a rival's subject.
func StandInFor(provider string, put *wire.PutReference) *wire.Command {
	c := &wire.Command{Action: &wire.Command_PutReference{PutReference: &wire.PutReference{Plan: put.Plan, State: put.State}}}
	more, _ := (&wire.StandIn{Provider: provider}).MarshalVT() // It holds only text.
	c.ProtoReflect().SetUnknown(more)
	return c
}

// standsInFor returns the provider that a command of this format stands in for, or "".
func standsInFor(c *wire.Command, format byte) string {
	var more wire.StandIn
	if format < standInsFrom.Formats().Standard || more.UnmarshalVT(c.ProtoReflect().GetUnknown()) != nil {
		return ""
	}
	return more.Provider
}

func intentsKey(provider, manager string, id index.ID) index.StandInKey {
	return sha256.Sum256([]byte("f3548 stand-in " + provider + "\x00" + manager + "\x00" + string(id[:])))
}

// sharedKey is for intents that no activation bounds the number of. The manager's own provider cannot apply
// its limits, so all of them share one stand-in. The keys are few, since a provider that lies can make up managers.
func sharedKey(provider, manager string) index.StandInKey {
	sum := sha256.Sum256([]byte(manager))
	return sha256.Sum256(append([]byte("f3548 shared stand-in "+provider+"\x00"), sum[0]%sharedStandIns))
}

func (c *command) standIn(provider string) step {
	f := &filing{command: c, put: cmp.Or(c.GetPutReference(), &wire.PutReference{}), next: &Reference{}}
	if state := f.put.State; state != uint32(index.Nonconforming) && state != uint32(index.Contingent) {
		return answer(refuse(Invalid, "only an off-nominal write is taken for a rival"))
	}
	var err error
	if f.plan, err = c.bill.Rare.Decode(f.put.Plan, false); err != nil {
		return answer(refuse(Invalid, "%v", err))
	}
	c.bill.AddPlan(f.plan)
	f.next.extent = extentOf(f.plan)
	hold := &index.StandIn{Intent: c.id, Plan: f.plan}
	holding := c.prepareInIndex(hold)
	return func(s *state) *Result {
		x, old := c.machine.index, s.references.get(c.id)
		hold.Key = sharedKey(provider, c.Manager)
		switch {
		case provider == c.party || x.Charter().Provider(provider) == nil:
			return refuse(Forbidden, "a stand-in is for a rival that is a member")
		case c.Version != "" && c.version() >= 7 && (old == nil || old.OVN() != c.Version):
			return refuse(Conflict, "the intent has changed since")
		case old == nil:
			hold.Intent = index.ID{}
		case old.IsConstraint() || old.Owner != provider || old.Manager != c.Manager:
			return refuse(Forbidden, "this id has another manager")
		case old.State.Flying() && !old.Unactivated:
			hold.Key = intentsKey(provider, c.Manager, c.id)
			old = astraySince(old, x.StandIns(hold.Key))
		}
		if refusal := f.tether(old); refusal != nil {
			return refusal
		}
		v := x.ApplyPrepared(c.party, holding)
		if !v.Outcome.OK() {
			return fromVerdict(v)
		}
		return &Result{Outcome: Done, Reference: Native(v.Entry)}
	}
}

// astraySince returns an intent as if it had gone off nominal with its first stand-in, since its drone's reach counts from then.
func astraySince(r *Reference, standIns []*index.Entry) *Reference {
	if r == nil || len(standIns) == 0 {
		return r
	}
	astray, entry := *r, *r.Entry
	astray.Entry = &entry
	if entry.State < index.Nonconforming {
		entry.State, entry.StateSince = index.Nonconforming, math.MaxInt64
	}
	entry.StateSince = index.StrayedAt(entry.StateSince, standIns)
	return &astray
}

// ownStandIns returns those that count as an intent's own hazard in its manager's write. Before version 7 none does.
func (c *command) ownStandIns() []*index.Entry {
	if c.version() < 7 {
		return nil
	}
	return c.machine.index.StandIns(intentsKey(c.party, c.Manager, c.id))
}

// relieveAfter follows the manager's own write. One that was held up can land after a stand-in for a later place.
// But it cannot be older than the OVN that it names, so only the stand-ins from before that OVN go.
func (c *command) relieveAfter(old *Reference) {
	if old != nil {
		c.relieve(old.Granted)
	}
}

// relieve withdraws an intent's stand-ins that last changed before a cursor.
func (c *command) relieve(before uint64) {
	if !c.machine.TakesStandIns() {
		return
	}
	if x, key := c.machine.index, intentsKey(c.party, c.Manager, c.id); len(x.StandIns(key)) > 0 {
		x.ApplyPrepared(c.party, x.PrepareCommand(c.party, &index.Relieve{Key: key, Intent: c.id, Before: before}))
	}
}
