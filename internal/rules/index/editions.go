package index

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/charter"
)

// A log's hashes are cosigned, so it must be replayed by the rules under which it
// was written. This file holds all that differs for logs of earlier releases.
//
// Those releases wrote legacyFormat, and took their edition (0, 1 or 2) from the
// charter. A state starts as they did. The first command in the present Format
// moves it to the present rules for good, so an upgraded pool needs no amendment.
// From then on a command in legacyFormat is Invalid.
//
// An entry keeps the format in which it was last written, and with it its digest.

const legacyFormat = 1

// Legacy reports whether this copy is still replaying the log of an earlier release.
func (x *Index) Legacy() bool { return x.state.Load().legacy.Load() }

// BeforeSecondEdition reports whether that log was written under edition 0 or 1.
func (x *Index) BeforeSecondEdition() bool { return x.state.Load().beforeSecondEdition() }

func (s *state) beforeSecondEdition() bool {
	return s.legacy.Load() && s.rules.Load().charter.Edition < charter.SecondEdition
}

// PrepareLegacy is PrepareCommand for a command that an earlier release wrote.
func (x *Index) PrepareLegacy(party string, c Command) *Prepared {
	p := x.PrepareCommand(party, c)
	p.legacy = true
	return p
}

// adopt brings the state and a command under one set of rules, in the ordered step. A command
// that was prepared under the old rules is prepared again.
func (s *state) adopt(party string, p *Prepared) {
	switch {
	case p.command == nil:
		// It could not be read, and says nothing of who wrote it.
	case p.legacy && !s.legacy.Load():
		p.step = answer(because(Invalid, "the command is from an earlier release"))
	case !p.legacy && p.preparedInLegacy:
		s.legacy.Store(false)
		p.step = p.command.prepare(s, party)
	}
}

// format is the first byte of an entry or a snapshot. It sets k.legacy, so that
// the layout which follows can leave out what earlier releases did not have.
func (k *codec) format(legacy *bool) {
	version := [1]byte{Format}
	if *legacy {
		version[0] = legacyFormat
	}
	k.array(version[:])
	if version[0] != Format && version[0] != legacyFormat {
		k.fail(errEncoding)
	}
	k.legacy = version[0] == legacyFormat
	if k.reading {
		*legacy = k.legacy
	}
}

// hearLegacy made pool time the latest that a majority's last readings had reached, however old.
func (s *state) hearLegacy(party string, c *Clock) {
	s.accounts[party].watch = watch{last: Clock{Now: c.Now}, heard: true}
	members := s.rules.Load().charter
	var readings []int64
	for i := range members.Providers {
		readings = append(readings, s.accounts[members.Providers[i].ID].watch.last.Now)
	}
	slices.Sort(readings)
	now := max(s.clock.now, readings[len(readings)-members.Majority()])
	s.clock.now, s.clock.steady = now, s.clock.steady+now-s.clock.now
}
