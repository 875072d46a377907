package index

import (
	"reflect"
	"slices"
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
