package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

// aroundGate7 runs a test before the gate to version 7, and after it.
func aroundGate7(t *testing.T, test func(t *testing.T, p pool, gated bool)) {
	for _, version := range []versions.Pool{6, 7} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			test(t, newPool(t, func(c *charter.Charter) { c.SetInForce(version) }), version == 7)
		})
	}
}

// longFlight has 4,000 volumes in one place. All but the first begin at a time, and all are over by another.
func longFlight(n int, resumes, ends int64) *Commit {
	volumes := []geo.Volume{disc(3000, 2000*float64(n+1), 30, 0, 10*second)}
	for i := range int64(3999) {
		volumes = append(volumes, disc(3000, 2000*float64(n+1), 30, resumes+i, ends))
	}
	return flight(n, volumes...)
}

func TestLongPlansDelayNobodysAlarmOrExpiry(t *testing.T) {
	for _, victim := range []string{"a", "b"} {
		aroundGate7(t, func(t *testing.T, p pool, gated bool) {
			for n := range 30 {
				f := p.fly("a", longFlight(n, 2*minute, 3*minute))
				p.sight("a", f, 3000, 2000*float64(n+1))
				p.forgive()
			}
			silent, brief := p.fly(victim, flight("silent", pad(0, hour))), p.file(victim, flight("brief", disc(9000, 1000, 30, 0, 30*second)))
			p.sight(victim, silent, 1000, 1000)
			p.reload()
			p.tick(LinkLife + second)
			require.Equal(t, gated, p.guards(silent, 1000, 1000))
			require.Equal(t, gated, p.Get(brief.ID).State == Ended)
		})
	}
}

func TestLongPlansThatExpireTogetherDelayNoShortOne(t *testing.T) {
	aroundGate7(t, func(t *testing.T, p pool, gated bool) {
		for n := range 15 {
			p.file("a", longFlight(n, 11*second, 20*second))
			p.forgive()
		}
		brief := p.file("a", flight("brief", pad(0, 21*second)))
		p.tick(22 * second)
		require.Equal(t, gated, p.Get(brief.ID).State == Ended)
	})
}

func TestAnIntentThatWaitsForItsAlarmDoesNotExpireWithoutIt(t *testing.T) {
	p := newPool(t)
	intent := p.activeIntent(0, minute)
	s := p.state.Load()
	s.ends = sharedAlarms(func(*Entry) (int64, bool) { return 0, false }) // Its share's budget never reaches it.
	p.tick(minute + second)
	require.True(t, p.Get(intent.ID).Overdue)
	require.Len(t, p.Hazards(intent.ID), 1)
}
