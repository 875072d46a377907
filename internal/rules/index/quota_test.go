package index

import (
	"testing"

	"github.com/airpact/airpact/internal/rules/charter"
)

func TestOrdinaryFlightsCannotUseUpTheRoomForEmergencies(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) { c.Quotas.HeldKm2Hours = 20 })
	square := func(name string, xM float64, hours int64, priority int) *Commit {
		return flight(name, rectangle(xM, 0, 1000, 1000, 0, hours*hour)).with(func(c *Commit) { c.Priority = priority })
	}
	p.file("a", square("most", 0, 19, 0))
	p.must(OverQuota, "a", square("ordinary", 2000, 2, 0))
	p.file("a", square("emergency", 2000, 5, 100))
	p.must(OverQuota, "a", square("another", 4000, 2, 100))
}
