package health

import (
	"fmt"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/ledger"
)

// spread says whether the pool, as it runs now, outlasts the loss of any one zone, and if not, why.
// A seat that is down keeps the zone that it last named, so only those that sign count as survivors.
func spread(providers []Provider, certifiedOnly bool) (safe bool, why string) {
	var zones []string
	running, runningIn := 0, map[string]int{}
	for _, p := range providers {
		if zones = append(zones, p.Zone); p.State == Agrees {
			running++
			runningIn[p.Zone]++
		}
	}
	if safe, why := core.Spread(zones); !safe {
		return false, why
	}
	needed := ledger.Majority(len(zones))
	if certifiedOnly {
		needed = ledger.Certifying(len(zones))
	}
	for _, zone := range zones {
		if left := running - runningIn[zone]; left < needed {
			return false, fmt.Sprintf("the pool needs %d of its %d seats, and the loss of %s would leave %d known to be running", needed, len(zones), zone, left)
		}
	}
	return true, ""
}
