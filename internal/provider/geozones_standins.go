package provider

// This file keeps sky closed while it passes from one zone to another.
//
// A stand-in is a restriction with the volumes that a zone had before an import changed it. A zone gets one only if
// those meet the new volumes of another that is still to be written. So until the import's last step, what both editions
// close is closed by a zone, a stand-in, or a zone that has gone. That step lifts the last two, unless their sky was to
// pass to a zone that the import has left alone: nobody has asked to open that. The index keeps a stand-in level with its zone.

import (
	"context"
	"fmt"
	"slices"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/space"
)

// zoneSky is what one restriction closes, or is to close, for a zone.
type zoneSky struct {
	id   index.ID
	zone string
	plan *geo.Plan
}

// standIn is a stand-in's commit, and the id of its zone.
type standIn struct {
	*index.Commit
	of index.ID
}

// standInWork bounds the search for zones that need a stand-in, since an import's turn lasts only seconds between writes.
const standInWork = 500_000_000

// givingSky returns the changing zones that need a stand-in, and any that it has no time to look at.
// An added zone takes its sky in the first step, before any is given up.
func (m *Import) givingSky(changing []*index.Entry) []*index.Entry {
	var takers space.Index[zoneSky]
	for _, old := range changing {
		takers.Insert(m.wanted[old.ID].plan, m.wanted[old.ID])
	}
	for id, zone := range m.wanted {
		if m.left[id.String()] {
			takers.Insert(zone.plan, zone)
		}
	}
	var seeker space.Seeker[zoneSky]
	meter := geo.NewMeter(standInWork)
	return slices.DeleteFunc(changing, func(old *index.Entry) bool {
		gives := false
		seeker.Seek(&takers, old.Plan, meter, func(c space.Candidate[zoneSky]) {
			if !gives && c.Value.id != old.ID {
				_, gives = meter.StacksOverlap(old.Plan, int(c.Sought), c.Value.plan, int(c.Leader))
			}
		})
		return !gives && !meter.Over()
	})
}

func (m *Import) standInFor(zone *index.Entry) standIn {
	copyAs := func(id index.ID) *index.Commit {
		return m.p.restriction(m.authority, id, index.Token{}, zone.Plan, noticeOf(zone))
	}
	return standIn{copyAs(m.idOf(zone.ID, copyAs(zone.ID).Fingerprint[:])), zone.ID}
}

func (m *Import) publishStandIn(ctx context.Context, s standIn) error {
	err := m.publishFor(ctx, s.Commit, s.of)
	if _, end := s.Plan.Span(); end <= m.p.index.Now() {
		return nil
	}
	return err
}

// keepOrphanedSky takes out of the last step whatever meets the new volumes of another zone that was left alone.
func (m *Import) keepOrphanedSky() {
	m.kept = map[index.ID]string{}
	for id, zone := range m.wanted {
		if !m.left[id.String()] {
			continue
		}
		box := zone.plan.BoxAround(0, zone.plan.Len())
		m.lifts = slices.DeleteFunc(m.lifts, func(o zoneSky) bool {
			if o.zone == zone.zone || !box.Meets(o.plan.BoxAround(0, o.plan.Len())) || !plansOverlap(zone.plan, o.plan) || m.p.index.Get(o.id) == nil {
				return false
			}
			m.kept[o.id] = zone.zone
			return true
		})
	}
}

func plansOverlap(a, b *geo.Plan) bool {
	for i := range a.Len() {
		for j := range b.Len() {
			if geo.Overlap(a, i, b, j) {
				return true
			}
		}
	}
	return false
}

// noteLeft says which zones the import has left alone, and what stays closed for that reason.
func (m *Import) noteLeft(done *client.Imported) *client.Imported {
	kept := map[string][]index.ID{}
	for id := range m.kept {
		if e := m.p.index.Get(id); e != nil {
			kept[noticeOf(e).Zone] = append(kept[noticeOf(e).Zone], id)
		}
	}
	for i := range done.Zones {
		told := &done.Zones[i]
		if m.left[told.Restriction] {
			told.Notes = append(told.Notes, "It was replaced or lifted by hand after this import began, and stays so.")
		}
		for _, id := range kept[told.Zone] {
			if id.String() == told.Restriction {
				told.Change = client.ZoneUnchanged
			}
			told.Notes = append(told.Notes, fmt.Sprintf("What it closed before stays closed until the next import, as restriction %s, "+
				"since this edition gives some of that sky to %s, which was changed by hand.", id, m.kept[id]))
		}
	}
	return done
}
