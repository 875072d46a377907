package detour

// This file keeps what a plain line does not tell of a caught drone: how fast it is going, what hangs beneath it, and how its autopilot lands.

import (
	"cmp"
	"math"

	"github.com/golang/geo/r2"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/route"
)

// habits are how the route has the drone fly where it was caught.
type habits struct {
	// speedMS is that of the way out, or zero. The drone may fly on at mostMS until the order reaches it.
	speedMS, mostMS float64
	hangsM          float64
}

// habitsHere goes by the fastest leg that the drone may be on, since at a lower speed it would not be back before its old volumes close.
// If the drone is early or late, that is any leg that passes it. Away from every leg, it goes by the route's least speed.
func (s *escape) habitsHere() (h habits) {
	var dueMS float64
	for _, part := range s.bounds.Parts {
		t := track{from: s.chart.Point(part.From), to: s.chart.Point(part.To)}
		offM := t.from.Norm()
		if t.from != t.to {
			offM, _ = t.abreastOf(r2.Point{})
		}
		if offM > part.ReachM+*s.line.MarginM {
			continue
		}
		h = habits{max(h.speedMS, part.LeastMS), max(h.mostMS, part.MostMS), max(h.hangsM, part.HangsM)}
		if flownS := s.Now.Sub(s.Route.Depart).Seconds(); part.FirstS <= flownS && flownS <= part.LastS {
			dueMS = max(dueMS, part.LeastMS)
		}
	}
	h.speedMS = cmp.Or(dueMS, h.speedMS, s.bounds.SpeedMS)
	h.mostMS = max(h.mostMS, h.speedMS)
	return h
}

// wayBackS returns how long the drone may take to get the order, stop, and come back to where it was caught.
func (s *escape) wayBackS() float64 {
	if s.speedMS == 0 {
		return 0
	}
	lateS, brakingS := keptAhead.Seconds(), route.BrakingS(s.mostMS)
	return lateS + brakingS + s.atSlowest(s.mostMS*(lateS+brakingS/2)/s.speedMS)
}

// allowForCrawl lengthens a landing's volumes. An autopilot slows down above the level of home, however far beneath that the ground is.
func (s *escape) allowForCrawl(line *client.Route, volumes []geo.Volume) {
	lowestM, rateMS := float64(route.LowestGroundM), *cmp.Or(line.DescentMS, new(min(*line.ClimbMS, usualDescentMS)))
	if line.GroundM != nil {
		lowestM = line.GroundM[0]
	}
	for i := range volumes {
		volumes[i].End += wholeSeconds(s.atSlowest(s.bounds.CrawlS(s.AltitudeM, max(lowestM, volumes[i].FloorM), rateMS)))
	}
}

func (s *escape) atSlowest(seconds float64) float64 {
	return seconds / (1 - *cmp.Or(s.line.SpeedTolerance, new(route.DefaultSpeedTolerance)))
}

// wholeSeconds rounds up, and returns microseconds.
func wholeSeconds(seconds float64) int64 { return int64(math.Ceil(seconds)) * 1e6 }
