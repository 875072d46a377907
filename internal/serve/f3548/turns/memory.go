package turns

import (
	"maps"
	"time"
)

const (
	// A manager may waste managerWaste turns at once, and one more in each managerPardon. Its provider, which
	// can make up managers, may waste twice as many. So one manager cannot use up its colleagues' allowance.
	managerWaste, managerPardon = 3, 30 * time.Second
	// loserGeneration is how many first losses are remembered at least.
	loserGeneration = 4096
)

// losers remembers the writes whose last try lost, in two generations.
type losers struct{ newer, older map[write]bool }

// add reports whether the write was there already.
func (l *losers) add(w write) bool {
	known := l.newer[w] || l.older[w]
	if l.newer == nil || len(l.newer) == loserGeneration {
		l.newer, l.older = map[write]bool{}, l.newer
	}
	l.newer[w] = true
	return known
}

func (l *losers) forget(w write) {
	delete(l.newer, w)
	delete(l.older, w)
}

// account is whom a wasted turn is charged to: a manager, or a whole provider.
type account struct {
	provider, manager string
	// pardon is how long one wasted turn takes to be forgiven.
	pardon time.Duration
}

func accountsOf(p *contender) [2]account {
	return [2]account{{p.provider, p.manager, managerPardon}, {p.provider, "", managerPardon / 2}}
}

// waste counts the time of turns that brought no commit.
type waste struct {
	// clearAt is when all of an account's will have been forgiven.
	clearAt map[account]time.Time
}

// charge counts a share of one whole turn.
func (w *waste) charge(p *contender, share float64) {
	if w.clearAt == nil {
		w.clearAt = map[account]time.Time{}
	}
	now := time.Now()
	maps.DeleteFunc(w.clearAt, func(_ account, at time.Time) bool { return at.Before(now) })
	for _, a := range accountsOf(p) {
		w.clearAt[a] = now.Add(max(0, w.clearAt[a].Sub(now)) + time.Duration(share*float64(a.pardon)))
	}
}

// bars reports whether the contender's manager or provider cannot afford to waste another turn.
func (w *waste) bars(p *contender) bool {
	for _, a := range accountsOf(p) {
		if at, owes := w.clearAt[a]; owes && time.Until(at)+a.pardon > managerWaste*managerPardon {
			return true
		}
	}
	return false
}
