// This file lists the rivals' flights that this provider has the duty to watch.

package console

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/airpact/airpact/internal/serve/api"
)

const maxWards = 50

// ward is a rival's flight in this provider's custody. Any credential can read as much of it in the API.
type ward struct {
	Reservation string `json:"reservation"`
	Provider    string `json:"provider"`
	State       string `json:"state"`
	urgency     int
}

func (c *console) custody(_ context.Context, call *api.Call) error {
	own, wards := c.Provider.ID(), []ward{}
	for _, e := range c.Provider.InCustody() {
		if e.Owner != own {
			wards = append(wards, ward{e.ID.String(), e.Owner, e.State.String(), urgency(e.State)})
		}
	}
	slices.SortFunc(wards, func(a, b ward) int { return cmp.Or(b.urgency-a.urgency, strings.Compare(a.Reservation, b.Reservation)) })
	return call.JSON(http.StatusOK, struct {
		Count int    `json:"count"`
		First []ward `json:"first"`
	}{len(wards), wards[:min(len(wards), maxWards)]})
}
