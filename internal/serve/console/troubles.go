// This file lists an operator's flights that need attention, the most urgent first.

package console

import (
	"cmp"
	"slices"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/news"
	"github.com/airpact/airpact/internal/rules/index"
)

const maxTroubles = 50

// troubles are an operator's flights that are flagged, undone, off nominal or overdue for a handoff.
type troubles struct {
	Count int `json:"count"`
	// First holds at most maxTroubles of them.
	First []client.FlightNews `json:"first"`
	// Current is false at a node that is starting or cut off, whose list may lack some.
	Current bool `json:"current"`
}

func (c *console) troubles(caller provider.Caller) troubles {
	current := c.Provider.News.IsCurrent()
	watcher := c.Provider.News.Watch(caller)
	defer watcher.Close()
	found := mostUrgent(watcher.Take())
	found.Current = current
	return found
}

func mostUrgent(all []news.News) troubles {
	all = slices.DeleteFunc(all, func(n news.News) bool {
		state := n.Entry.State
		return !n.Undone && (state.Closed() || state <= index.Activated && len(n.Flags) == 0 && n.HandoffOverdue == "")
	})
	slices.SortStableFunc(all, func(a, b news.News) int { return cmp.Compare(urgencyOf(b), urgencyOf(a)) })
	found := troubles{Count: len(all), First: []client.FlightNews{}}
	for _, n := range all[:min(len(all), maxTroubles)] {
		shown := client.FlightNews{
			ID: n.Flight, Reservation: n.Entry.ID.String(), State: n.Entry.State.String(), HandoffOverdue: n.HandoffOverdue, Flags: []client.Flag{},
		}
		if n.Undone {
			shown.Flags = append(shown.Flags, client.Flag{Reason: client.FlagUndone, Reservation: shown.Reservation})
		}
		for _, flag := range n.Flags[:min(len(n.Flags), maxTroubles)] {
			shown.Flags = append(shown.Flags, client.Flag{Reason: news.FlagReason(flag), Reservation: flag.ID.String()})
		}
		found.First = append(found.First, shown)
	}
	return found
}

// urgency is highest for a drone that is off nominal, and lowest for one on the ground.
func urgency(state index.State) int {
	switch {
	case !state.Flying():
		return 0
	case state == index.Activated:
		return 1
	default:
		return 2
	}
}

// urgencyOf counts an undone flight as off nominal, since its drone may be in the air with no sky.
func urgencyOf(n news.News) int {
	if n.Undone {
		return urgency(index.Contingent)
	}
	return urgency(n.Entry.State)
}
