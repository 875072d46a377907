package e2e

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/base/effort"
)

// hubFlight is ten legs away from one of a few hubs. Each number has an altitude of its own, so none is refused.
func hubFlight(seed uint64, number int) (plan client.FlightRequest) {
	rng := rand.New(rand.NewPCG(seed, uint64(number)))
	hub := []client.LngLat{{-97, 38.5}, {-97, 38.5}, {-97.4, 38.85}, {-96.6, 38.8}, {-96.55, 38.15}, {-97.4, 38.2}}[rng.IntN(6)]
	x, y := hub[0]+0.09*rng.NormFloat64(), hub[1]+0.07*rng.NormFloat64()
	sin, cos := math.Sincos(2 * math.Pi * rng.Float64())
	start := departure.Add(time.Duration(rng.IntN(1800)) * time.Second)
	for range 10 {
		dx, dy, wx, wy := 0.005*cos, 0.004*sin, -0.0005*sin, 0.0004*cos
		plan.Volumes = append(plan.Volumes, client.Volume{
			Polygon: []client.LngLat{{x, y}, {x + dx, y + dy}, {x + dx + wx, y + dy + wy}, {x + wx, y + wy}},
			FloorM:  float64(number), CeilingM: float64(number + 1), Start: start, End: start.Add(90 * time.Second),
		})
		x, y, start = x+dx, y+dy, start.Add(30*time.Second)
	}
	return plan
}

// TestConsoleAt300000Volumes logs how long frames and pictures take while the map is worked hard.
func TestConsoleAt300000Volumes(t *testing.T) {
	effort.NeedsLong(t)
	b, p, seed := newBrowser(t), startPool(t, pool.Options{Nodes: 1}), uint64(1)
	var filing errgroup.Group
	filing.SetLimit(64)
	clients := operators(t, p.Describe())
	for number := range 30_000 {
		filing.Go(func() error {
			_, err := clients[p.Nodes[number%len(p.Nodes)].Provider].File(t.Context(), fmt.Sprint("f", number), hubFlight(seed, number))
			return err
		})
	}
	require.NoError(t, filing.Wait())
	b.open(p.Nodes[0].URL, p.Nodes[0].Credentials().Operator)
	b.set("span", "31536000")
	b.sees("#in-view", "300,000 volumes of 30,000 reservations")
	b.set("from", departure.Format(inputLayout))

	for _, zoomSteps := range []int{0, 3, 2} {
		b.zoom(slices.Repeat([]string{"in"}, zoomSteps)...)
		for _, span := range []string{"31536000", "1"} {
			b.set("span", span)
			b.set("ahead", map[string]string{"31536000": "0", "1": "900"}[span])
			time.Sleep(time.Second)
			t.Log(b.sees("#in-view", "volumes"))
			b.screenshot(fmt.Sprintf("crowd-%d-%s", zoomSteps, span))
			b.measure("drag", b.dragAbout)
			b.measure("zoom", func() { b.zoom("in", "out", "in", "out") })
			b.measure("slide", func() {
				b.run(`const e = $("[name=ahead]"); for (let i = 0; i < 120; i++) {
					e.value = 600 + 10*i; e.dispatchEvent(new Event("input", {bubbles: true})); await new Promise(requestAnimationFrame) }`)
			})
		}
	}
}

func (b *browser) zoom(ways ...string) {
	for _, way := range ways {
		b.click(".leaflet-control-zoom-" + way)
		time.Sleep(500 * time.Millisecond) // A click during the animation is ignored.
	}
}

func (b *browser) dragAbout() {
	for range 3 {
		require.NoError(b.t, errOf(inChromium(b.driver.(chromium), chromedp.DragAndDropXY(450, 400, 600, 450, 20))))
		require.NoError(b.t, errOf(inChromium(b.driver.(chromium), chromedp.DragAndDropXY(600, 450, 450, 400, 20))))
	}
}

func (b *browser) measure(name string, work func()) {
	b.run(`performance.clearResourceTimings(); const stamps = window.stamps = [];
		requestAnimationFrame(function note(at) { stamps.push(at); if (window.stamps === stamps) requestAnimationFrame(note) })`)
	work()
	spread := func(script string) string {
		var all []float64
		for _, value := range b.run("%s", script).([]any) {
			all = append(all, value.(float64))
		}
		require.NotEmpty(b.t, all)
		slices.Sort(all)
		return fmt.Sprintf("%.0f/%.0f/%.0f", all[len(all)/2], all[len(all)*95/100], all[len(all)-1])
	}
	const pictures = `return performance.getEntriesByName(location.origin + "/console/sky").map((e) => `
	b.t.Logf("  %-5s median/95%%/worst: frame %s ms, picture %s ms and %s kB", name,
		spread(`const s = window.stamps; window.stamps = null; return s.slice(1).map((at, i) => at - s[i])`),
		spread(pictures+"e.duration)"), spread(pictures+"e.encodedBodySize / 1000)"))
}
