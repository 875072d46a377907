package restrictions

// This file compares an edition with what its set holds. Each zone is one restriction, whose id follows from its name.

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/geozone"
	"github.com/airpact/airpact/internal/rules/index"
)

// difference is what makes a set hold an edition. lifts and strangers are as in index.Switch.
type difference struct {
	authority string
	label     index.ImportLabel
	// from is the set's edition just before it was read. If it is still in force, it is what was read.
	from             index.SetEdition
	stages           []*index.Stage
	lifts, strangers []index.ID
	// replaced are those of the stages that change a zone's plan, in their order.
	replaced []replacement
	// changes are what the switch is expected to report.
	changes []index.ZoneChange
	// clash refuses the file, if a restriction outside the set has the id of one of its zones.
	clash error
	// told has every zone of the file, as unchanged or skipped.
	told []client.ImportedZone
}

// unbranded maps the ids that different providers give one zone to the same id.
func unbranded(id index.ID) index.ID { return index.Brand{}.On(id) }

// held returns the restrictions of the set. Some may be from a provider that vouched for its authority before.
func (m *Import) held() map[index.ID]*index.Entry {
	held := map[index.ID]*index.Entry{}
	entries, _ := m.index.All()
	for e := range entries {
		if e.Authority == m.authority && e.Set() == m.set {
			held[e.ID] = e
		}
	}
	return held
}

func (m *Import) compare(file *geozone.File) *difference {
	diff := &difference{authority: m.authority, from: m.index.SetEdition(m.authority, m.set)}
	diff.label.File = m.pool.PrivateID(m.authority, "file/"+string(file.Digest[:])) // No flight's name has a slash.
	gone, early := m.held(), !file.ValidFrom.IsZero()
	inherited := map[index.ID]index.ID{}
	// Earlier releases named namesakes by their place in the file, as R12 and R12#2.
	// So a name that had a second, and has none now, may be another zone's.
	dropped := map[string]bool{}
	for id, e := range gone {
		inherited[unbranded(id)], dropped[e.Notice.Zone] = id, true
	}
	for _, zone := range file.Zones {
		delete(dropped, m.set+"/"+zone.Name)
	}
	brand := index.BrandOf(m.proposer.Provider)
	for _, zone := range file.Zones {
		name := m.set + "/" + zone.Name
		id := brand.On(index.ImportedID(m.authority, name))
		if gone[id] == nil {
			id = cmp.Or(inherited[unbranded(id)], id)
		}
		old, stranger := gone[id], dropped[name+"#2"]
		notice := index.Notice{Reason: zone.Reason, Zone: name, Schedule: zone.Schedule}
		switch {
		case early && old != nil && zone.Continues(old):
		case zone.Plan == nil:
			diff.told = append(diff.told, client.ImportedZone{Zone: name, Change: client.ZoneSkipped, Notes: zone.Notes})
			continue
		case old == nil && m.isOutsideSet(id):
			diff.clash = invalid("file", "has the zone %s, whose id a restriction outside the set has taken; publish that under a new id, and lift %s", name, id)
		case old == nil, !isZone(old, zone.Plan, notice), stranger && len(old.Notice.Admits) > 0:
			diff.stages = append(diff.stages, m.staged(id, zone.Plan, notice))
			diff.changes = append(diff.changes, index.ZoneChange{ID: id, Zone: name, Was: old != nil, Is: true})
			if old != nil && !closes(old, zone.Plan, notice.Schedule) {
				diff.replaced = append(diff.replaced, replacement{id, old.Plan, zone.Plan})
			}
			if stranger {
				diff.strangers = append(diff.strangers, id)
			}
		}
		delete(gone, id)
		diff.told = append(diff.told, client.ImportedZone{Zone: name, Restriction: id.String(), Change: client.ZoneUnchanged, Notes: zone.Notes})
	}
	diff.lifts = slices.SortedFunc(maps.Keys(gone), index.ID.Compare)
	for _, id := range diff.lifts {
		diff.changes = append(diff.changes, index.ZoneChange{ID: id, Zone: gone[id].Notice.Zone, Was: true})
	}
	return diff
}

func (m *Import) staged(id index.ID, plan *geo.Plan, notice index.Notice) *index.Stage {
	commit := m.restriction(m.authority, id, index.Token{}, plan, notice)
	return &index.Stage{Authority: m.authority, ID: id, Fingerprint: commit.Fingerprint, Notice: commit.Notice, Plan: plan}
}

// isOutsideSet reports whether id is a restriction that no edition stands for, as when a lifted zone has been put back by hand.
func (m *Import) isOutsideSet(id index.ID) bool {
	e := m.index.Get(id)
	return e != nil && e.Authority == m.authority && e.Set() != m.set
}

// isZone reports whether e has a plan and a notice, whatever it admits.
func isZone(e *index.Entry, plan *geo.Plan, notice index.Notice) bool {
	return e.Notice.Reason == notice.Reason && closes(e, plan, notice.Schedule)
}

// closes reports whether the zone e closes just the sky of a plan and its schedule.
func closes(e *index.Entry, plan *geo.Plan, schedule string) bool {
	return e.Notice.Schedule == schedule && bytes.Equal(e.Plan.AppendBinary(nil), plan.AppendBinary(nil))
}

// opened counts the zones that would be changed or lifted.
func (d *difference) opened() (zones int) {
	for _, c := range d.changes {
		if c.Was {
			zones++
		}
	}
	return zones
}

// checkEdition refuses to change or lift a zone, unless the caller has named the edition in force.
func (m *Import) checkEdition(d *difference) error {
	opened := d.opened()
	if seq, _, ok := index.ParseEdition(m.authority, m.set, m.replaces); opened == 0 || ok && d.from.Is(seq) {
		return nil
	}
	return wrongEdition(m.replaces, "", fmt.Sprintf("this would change or lift %d of the set's zones and add %d, and has done none of that", opened, len(d.changes)-opened))
}

// wrongEdition is the answer to an import that has not named the edition in force. first comes before that reason, and what after it.
func wrongEdition(named, first, what string) *provider.Error {
	what += ". A dry run lists the differences and gives the edition in force: to replace it, name it in If-Match (--if-match)"
	if named == "" || named == "*" {
		return failure(http.StatusPreconditionRequired, index.NeedsToken.String(), first+"no edition is named; "+what)
	}
	return failure(http.StatusPreconditionFailed, index.WrongToken.String(), first+"the edition that is named is not in force; "+what)
}

// checkDate refuses a file that would change or lift a zone before it is valid.
func (d *difference) checkDate(file *geozone.File) error {
	if file.ValidFrom.IsZero() || d.opened() == 0 {
		return nil
	}
	return invalid("file", "is not valid until %s, so it cannot yet change or lift zones; until then, import it under another name",
		file.ValidFrom.UTC().Format("2006-01-02 15:04Z"))
}

// answer tells of every zone of the file, and of every zone that changes lift.
func (d *difference) answer(changes []index.ZoneChange, edition string) *client.Imported {
	zones, places := append([]client.ImportedZone{}, d.told...), make(map[string]int, len(d.told))
	for i, zone := range zones {
		places[zone.Restriction] = i
	}
	for _, c := range changes {
		told := client.ImportedZone{Zone: c.Zone, Restriction: c.ID.String(), Change: wordFor(c)}
		if i, listed := places[told.Restriction]; listed {
			zones[i].Change = told.Change
		} else if unbranded(c.ID) == index.ImportedID(d.authority, c.Zone) { // Any other is a stand-in that an earlier release left.
			zones = append(zones, told)
		}
	}
	slices.SortStableFunc(zones, func(a, b client.ImportedZone) int { return strings.Compare(a.Zone, b.Zone) })
	return &client.Imported{Zones: zones, Edition: edition}
}

func wordFor(c index.ZoneChange) string {
	switch {
	case !c.Is:
		return client.ZoneLifted
	case c.Was:
		return client.ZoneChanged
	}
	return client.ZoneAdded
}
