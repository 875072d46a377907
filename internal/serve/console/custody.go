// This file lists the rivals' flights that this provider has the duty to watch.

package console

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/airpact/airpact/internal/provider/news"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/serve/api"
)

const maxWards = 50

// ward is a rival's flight in this provider's custody. Any credential can read as much of it in the API, but for Undone.
type ward struct {
	Reservation string `json:"reservation"`
	Provider    string `json:"provider"`
	State       string `json:"state"`
	// Undone says that the pool has undone the custodian's last declaration.
	Undone  bool `json:"undone,omitzero"`
	urgency int
}

type wards struct {
	Count int    `json:"count"`
	First []ward `json:"first"`
}

func (c *console) custody(_ context.Context, call *api.Call) error {
	undone := func(id index.ID) bool {
		return (call.Caller.Provider || call.Caller.Custody) && c.Provider.DeclarationUndone(id)
	}
	return call.JSON(http.StatusOK, wardsOf(c.Provider.ID(), c.Provider.InCustody(), undone))
}

// wardsOf lists the most urgent of the flights that are not a provider's own.
func wardsOf(own string, held []*index.Entry, undone func(index.ID) bool) wards {
	all := []ward{}
	for _, e := range held {
		if e.Owner != own {
			news := news.News{Entry: e, Undone: undone(e.ID)}
			all = append(all, ward{e.ID.String(), e.Owner, e.State.String(), news.Undone, urgencyOf(news)})
		}
	}
	slices.SortFunc(all, func(a, b ward) int { return cmp.Or(b.urgency-a.urgency, strings.Compare(a.Reservation, b.Reservation)) })
	return wards{len(all), all[:min(len(all), maxWards)]}
}
