package index

import (
	"reflect"
	"slices"

	"github.com/airpact/airpact/internal/rules/charter"
)

// Recharters reports whether an encoded command could change the charter. It reads only the command's type.
func Recharters(data []byte) bool {
	if len(data) < 2 || int(data[1]) >= len(commandTypes) {
		return false
	}
	_, known := editionOf(data[0])
	kind := commandTypes[data[1]]
	return known && (kind == reflect.TypeFor[*Amend]() || kind == reflect.TypeFor[*Update]())
}

// Removes returns the providers that the first amendment among encoded commands would remove from the present charter.
// It judges no other, so that a batch of false amendments costs little.
func (x *Index) Removes(commands [][]byte) (providers []string) {
	i := slices.IndexFunc(commands, func(data []byte) bool { return Recharters(data) && commandTypes[data[1]] == reflect.TypeFor[*Amend]() })
	if i < 0 {
		return nil
	}
	c, err := Decode(commands[i], false, nil)
	if err != nil {
		return nil
	}
	present := x.Charter()
	next, err := present.Amended(c.(*Amend).Amendment)
	if err != nil {
		return nil
	}
	for _, p := range present.Providers {
		if next.Provider(p.ID) == nil {
			providers = append(providers, p.ID)
		}
	}
	return providers
}

// Unlists returns the nodes that the first valid change among encoded commands would take out of the present charter.
func (x *Index) Unlists(commands [][]byte) (nodes []string) {
	present := x.Charter()
	for _, data := range commands {
		next := charterAfter(present, data)
		if next == nil {
			continue
		}
		for _, p := range present.Providers {
			nodes = append(nodes, slices.DeleteFunc(p.Leavers(next), next.Lists)...)
		}
		break
	}
	return nodes
}

// charterAfter returns nil unless an encoded command is a valid change of a charter, and was judged on no other.
func charterAfter(present *charter.Charter, data []byte) (next *charter.Charter) {
	if !Recharters(data) {
		return nil
	}
	c, err := Decode(data, false, nil)
	if err != nil {
		return nil
	}
	var judgedOn uint64
	switch c := c.(type) {
	case *Amend:
		judgedOn = c.JudgedOn
		next, err = present.Amended(c.Amendment)
	case *Update:
		judgedOn = c.JudgedOn
		next, err = present.Updated(c.Update)
	}
	if err != nil || judgedOn != 0 && judgedOn != present.Version {
		return nil
	}
	return next
}

// Rekeys returns the providers whose nodes' keys could change if any of some encoded commands were applied, in order.
//
// A provider's first update is signed by its present key. So the first amendment is signed by a majority that
// each use their present key, or have such an update. After an amendment, any key may be another.
func (x *Index) Rekeys(commands [][]byte) (providers []string) {
	present := x.Charter()
	var amendments []*charter.Amendment
	for _, data := range commands {
		c, err := Decode(data, false, nil)
		if err != nil {
			continue
		}
		switch c := c.(type) {
		case *Amend:
			amendments = append(amendments, c.Amendment)
		case *Update:
			if present.SignsNext(c.Update) && !slices.Contains(providers, c.Update.Provider) {
				providers = append(providers, c.Update.Provider)
			}
		}
	}
	mayPass := func(a *charter.Amendment) bool {
		if a.Charter == nil || a.Charter.Amendments != present.Amendments+1 {
			return false
		}
		signers := slices.Concat(providers, present.Signers(a))
		slices.Sort(signers)
		return len(slices.Compact(signers)) >= present.Majority()
	}
	if slices.ContainsFunc(amendments, mayPass) {
		providers = nil
		for _, p := range present.Providers {
			providers = append(providers, p.ID)
		}
	}
	return providers
}
