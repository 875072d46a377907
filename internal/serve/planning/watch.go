package planning

// This file tells the user of conflicts, and of sky that has been lost.

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/serve/api"
)

// watch has the flights that were planned at this node since it started, and what their user has been told.
type watch struct {
	mu sync.Mutex
	// flights has, for each intent, its conflicts at the last review.
	flights map[index.ID]map[conflict]bool
	told    []notification
}

// conflict is between two versions, so it is new when either flight changes or is activated.
type conflict struct{ own, other index.Token }

type notification struct {
	at                 time.Time
	conflicts, message string
}

func (w *watch) add(id index.ID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.flights == nil {
		w.flights = map[index.ID]map[conflict]bool{}
	}
	if _, known := w.flights[id]; !known {
		w.flights[id] = nil
	}
}

func (w *watch) remove(id index.ID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.flights, id)
}

// tell needs the lock. The suite knows a notification by its time, so no two have the same.
func (w *watch) tell(now time.Time, conflicts, message string) {
	at := now.UTC().Truncate(time.Microsecond)
	if len(w.told) > 0 && !at.After(w.told[len(w.told)-1].at) {
		at = w.told[len(w.told)-1].at.Add(time.Microsecond)
	}
	w.told = append(w.told[max(0, len(w.told)+1-remembered):], notification{at, conflicts, message})
}

// Notified implements f3548.Guest.
func (p *planner) Notified(ctx context.Context) error {
	ctx, stop := outside(ctx)
	defer stop()
	if err := p.dss.Log.Barrier(ctx); err != nil {
		return err
	}
	p.review(ctx)
	return nil
}

// review compares every watched flight with this node's copy of the index.
func (p *planner) review(ctx context.Context) {
	w, reader := &p.watch, p.dss.Registry.Index().Reader(context.WithoutCancel(ctx))
	w.mu.Lock()
	defer w.mu.Unlock()
	for id, known := range w.flights {
		r := p.dss.Registry.Reference(id)
		if r == nil {
			delete(w.flights, id)
			w.tell(p.dss.Now(), "None", fmt.Sprintf("the intent %s no longer holds any sky", id))
			continue
		}
		standing, _ := reader.Standing(r.Entry) // Only the end of its context is an error.
		present, isNew := map[conflict]bool{}, false
		for _, other := range slices.Concat(standing.Flags, standing.Outranks) {
			c := conflict{r.Token, other.Token}
			present[c], isNew = true, isNew || !known[c]
		}
		if w.flights[id] = present; !isNew {
			continue
		}
		conflicts := "Multiple"
		if len(present) == 1 {
			conflicts = "Single"
		}
		w.tell(p.dss.Now(), conflicts, fmt.Sprintf("the intent %s must give way to %d, and outranks %d", id, len(standing.Flags), len(standing.Outranks)))
	}
}

func (p *planner) userNotifications(_ context.Context, c *api.Call) error {
	after, err := time.Parse(time.RFC3339Nano, c.Query.Get("after"))
	if err != nil {
		return invalid("after: needs a time such as 2027-03-01T17:00:00Z")
	}
	before, err := time.Parse(time.RFC3339Nano, c.Query.Get("before"))
	if err != nil && c.Query.Has("before") {
		return invalid("before: needs a time such as 2027-03-01T17:00:00Z")
	}
	list := []object{}
	p.watch.mu.Lock()
	for _, n := range p.watch.told {
		if !n.at.Before(after) && (before.IsZero() || !n.at.After(before)) {
			list = append(list, object{"observed_at": object{"format": "RFC3339", "value": n.at}, "conflicts": n.conflicts, "message": n.message})
		}
	}
	p.watch.mu.Unlock()
	return c.JSON(http.StatusOK, object{"user_notifications": list})
}
