package restrictions

// This file closes the sky of an import that has lost a race.
//
// Two colleagues each send a file to replace one edition. The older file finishes first, and the newer has one more
// prohibited zone. No node can tell which is the newer, so the loser opens nothing, and all that it closes is closed.
// Its new zones are added. Where the set has a zone with another plan, the loser's version is added beside that.
// The next import that names the edition in force makes the set one file's again.

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/index"
)

// zonesNamed is how many of the zones that it has added a loser's answer names.
const zonesNamed = 100

// hasLostARace reports whether an import was sent for an edition that has since been replaced.
// A name that this set never had changes nothing. Before version 7 any lower number may have been one.
// In version 4 a sibling would answer the repeat of a loser with 200, so there a loser changes nothing.
func (m *Import) hasLostARace(diff *difference) bool {
	if m.index.PoolVersion() < 5 {
		return false
	}
	if m.replaces == "" || m.replaces == "*" {
		return !diff.from.Is(m.found) // It was overtaken on its way.
	}
	named, isChecked, ok := index.ParseEdition(m.authority, m.set, m.replaces)
	mayHaveBeenGiven := isChecked || m.index.PoolVersion() < 7
	return ok && mayHaveBeenGiven && named < diff.from.Since
}

// onlyClosing returns the difference that closes all the sky that whole does, and changes and lifts no zone.
func (m *Import) onlyClosing(whole *difference) *difference {
	diff := &difference{authority: whole.authority, from: whole.from, label: index.ImportLabel{File: whole.label.File, Lost: true}}
	held := m.held()
	// byName has the set's zones, and nil for a name that this import takes.
	byName := make(map[string]*index.Entry, len(held))
	for _, zone := range whole.stages {
		byName[zone.Notice.Zone] = nil
	}
	for _, e := range held {
		byName[e.Notice.Zone] = e
	}
	for _, zone := range whole.stages {
		switch old := held[zone.ID]; {
		case old == nil:
			diff.stages = append(diff.stages, zone)
		case !closes(old, zone.Plan, zone.Notice.Schedule):
			if other := m.beside(zone, byName); other != nil {
				diff.stages = append(diff.stages, other)
			}
		}
	}
	return diff
}

// beside returns a zone under the first free name of NAME~2, NAME~3 and so on, or nil if one of those closes its sky already.
func (m *Import) beside(zone *index.Stage, byName map[string]*index.Entry) *index.Stage {
	for notice, number := *zone.Notice, 2; ; number++ {
		name, suffix := zone.Notice.Zone, "~"+strconv.Itoa(number)
		notice.Zone = strings.ToValidUTF8(name[:min(len(name), index.MaxZoneBytes-len(suffix))], "") + suffix
		id := index.BrandOf(m.proposer.Provider).On(index.ImportedID(m.authority, notice.Zone))
		switch e, taken := byName[notice.Zone]; {
		case e != nil && closes(e, zone.Plan, notice.Schedule):
			return nil
		case !taken && m.index.Get(id) == nil:
			byName[notice.Zone] = nil
			return m.staged(id, zone.Plan, notice)
		}
	}
}

// lostRace is the answer to an import that has lost a race. A refusal is
// taken to have changed nothing, so this one has a code of its own, and begins with the zones that it has added.
func (m *Import) lostRace(added []index.ZoneChange) error {
	var names []string
	for _, zone := range added[:min(len(added), zonesNamed)] {
		names = append(names, zone.Zone)
	}
	if more := len(added) - zonesNamed; more > 0 {
		names = append(names, fmt.Sprintf("and %d more", more))
	}
	first := fmt.Sprintf("this import has CLOSED SKY, by adding %d of its zones: %s. It has changed and lifted none, since ", len(added), strings.Join(names, ", "))
	refusal := wrongEdition(m.replaces, first, "it may have lost a race against another change of the set, so all the sky of its file is closed")
	refusal.Code = client.CodeZonesAdded
	return refusal
}
