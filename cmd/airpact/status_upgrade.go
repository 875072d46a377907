package main

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/airpact/airpact/client"
)

// showUpgrade prints the pool version. While programs differ, it adds every node's, as the node furthest on knows them.
func (o *operator) showUpgrade(accounts []client.Status) {
	accounts = slices.DeleteFunc(slices.Clone(accounts), func(s client.Status) bool { return s.Upgrade == nil })
	if len(accounts) == 0 {
		return
	}
	latest := slices.MaxFunc(accounts, func(a, b client.Status) int { return cmp.Compare(a.Index.Applied, b.Index.Applied) })
	u := latest.Upgrade
	rows, mixed := [][]string{{"NODE", "PROVIDER", "RELEASE", "RUNS UP TO"}}, u.Waiting != ""
	for _, n := range u.Nodes {
		if n.Release == "" {
			rows = append(rows, []string{n.Node, n.Provider, "not heard of", "-"})
			continue
		}
		rows = append(rows, []string{n.Node, n.Provider, n.Release, strconv.Itoa(n.RunsUpTo)})
		mixed = mixed || n.Release != latest.Version || n.RunsUpTo != u.PoolVersion
	}
	o.sayf("")
	if mixed {
		o.table(rows)
		o.sayf("")
	}
	o.sayf("The pool is in version %d.", u.PoolVersion)
	var said []string // Each provider's book has a gate of its own.
	for _, s := range accounts {
		if waiting := s.Upgrade.Waiting; waiting != "" && !slices.Contains(said, waiting) {
			said = append(said, waiting)
			o.sayf("%s", waiting)
		}
	}
}
