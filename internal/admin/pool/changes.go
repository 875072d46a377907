package pool

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/airpact/airpact/internal/rules/charter"
)

// Changes lists, one to a line, everything that amending present to proposed
// would change. It compares the JSON forms, so no setting can be left out of
// what a signer reads.
func Changes(present, proposed *charter.Charter) []string {
	effective := proposed.Clone()
	effective.Version, effective.Amendments, effective.Departed = present.Version, present.Amendments, present.Departed
	for i := range effective.Providers {
		p := &effective.Providers[i]
		if old := present.Provider(p.ID); old != nil { // only its own provider can change these
			p.Key, p.Nodes, p.Revision, p.Book = old.Key, old.Nodes, old.Revision, old.Book
		}
	}
	var before, after any
	_ = json.Unmarshal(present.JSON(), &before) // both are the package's own encoding
	_ = json.Unmarshal(effective.JSON(), &after)
	return differences("", before, after)
}

func differences(path string, before, after any) []string {
	text := func(v any) string {
		encoded, _ := json.Marshal(v)
		return string(encoded)
	}
	switch {
	case text(before) == text(after):
		return nil
	case before == nil:
		return []string{fmt.Sprintf("add %s: %s", path, text(after))}
	case after == nil:
		return []string{"remove " + path}
	}
	was, wasOrder := fields(before)
	is, isOrder := fields(after)
	if was == nil || is == nil {
		if strings.Contains(text(before), "PRIVATE KEY") { // An earlier release may have let one in.
			before = "a private key"
		}
		return []string{fmt.Sprintf("change %s from %s to %s", path, text(before), text(after))}
	}
	var lines []string
	names := maps.Clone(was)
	maps.Copy(names, is)
	for _, name := range slices.Sorted(maps.Keys(names)) {
		quoted := text(name) // a proposer's text must not act on the terminal
		lines = append(lines, differences(path+"/"+quoted[1:len(quoted)-1], was[name], is[name])...)
	}
	gone := func(id string) bool { return was[id] == nil || is[id] == nil }
	if !slices.Equal(slices.DeleteFunc(wasOrder, gone), slices.DeleteFunc(slices.Clone(isOrder), gone)) {
		lines = append(lines, fmt.Sprintf("change the order of %s to %v", path, isOrder))
	}
	return lines
}

// fields returns an object's members, or a list's items by their ids and those
// ids in order. For anything else it returns nil.
func fields(v any) (byName map[string]any, order []string) {
	list, ok := v.([]any)
	if !ok {
		object, _ := v.(map[string]any)
		return object, nil
	}
	byName = map[string]any{}
	for _, item := range list {
		object, _ := item.(map[string]any)
		id, ok := object["id"].(string)
		if !ok || byName[id] != nil {
			return nil, nil
		}
		byName[id], order = item, append(order, id)
	}
	return byName, order
}
