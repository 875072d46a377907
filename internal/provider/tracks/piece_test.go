package tracks

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

const someMS = 1_800_000_000_000

// wander is a drone that turns, climbs and stops at random, and whose fixes are out by up to noiseM.
func wander(random *rand.Rand, at geo.LngLat, seconds int, noiseM float64) (reports []index.Report) {
	heading, speed, climb, altitude := 0.0, 15.0, 0.0, 500.0
	for i := range seconds {
		if random.IntN(20) == 0 {
			heading, speed, climb = random.Float64()*2*math.Pi, float64(random.IntN(3))*15, float64(random.IntN(3)-1)
		}
		move := func(from geo.LngLat, east, north float64) geo.LngLat {
			lng := from.Lng + east/111_000/math.Cos(from.Lat*math.Pi/180)
			return geo.LngLat{Lng: math.Remainder(lng, 360), Lat: from.Lat + north/111_000}
		}
		noise := func() float64 { return (2*random.Float64() - 1) * noiseM }
		at, altitude = move(at, speed*math.Sin(heading), speed*math.Cos(heading)), altitude+climb
		reports = append(reports, index.Report{Point: move(at, noise(), noise()), AltitudeM: altitude + noise(), Time: (someMS + int64(i)*1000 + random.Int64N(50)) * 1000})
	}
	return reports
}

// piecesOf returns what a node makes of reports that come a second apart.
func piecesOf(id index.ID, reports []index.Report) []sealed {
	k := New(Config{})
	for _, r := range reports {
		k.Hear(id, r)
		k.sealDue(false)
	}
	k.sealDue(true)
	return k.unsaved
}

func legsOf(t *testing.T, pieces []sealed) []run {
	var runs []run
	for _, s := range pieces {
		_, p, ok := parsePiece(s.Key, s.Value)
		require.True(t, ok)
		require.False(t, p.crowded)
		runs = append(runs, p.runs...)
	}
	return join(runs, nil)
}

func TestEveryReportIsWithinTheErrorOfTheJoinedCopies(t *testing.T) {
	for seed := range uint64(200) {
		random, id := rand.New(rand.NewPCG(seed, 1)), index.ID{1, byte(seed), 7}
		start := []geo.LngLat{{Lng: -97, Lat: 38}, {Lng: 179.999, Lat: -17}, {Lng: 15, Lat: 79}, {Lng: -0.001, Lat: -0.001}}[seed%4]
		reports := wander(random, start, 300, float64(seed%5))
		var copies [2][]index.Report
		for _, r := range reports {
			missedBy := random.IntN(40)
			for node := range copies {
				if node != missedBy {
					copies[node] = append(copies[node], r)
				}
			}
		}
		legs := legsOf(t, append(piecesOf(id, copies[0]), piecesOf(id, copies[1])...))
		for _, r := range reports {
			require.True(t, slices.ContainsFunc(legs, func(leg run) bool {
				ms := r.Time / 1000
				if ms < leg.first().ms || ms > leg.last().ms {
					return false
				}
				at := leg.at(ms)
				return math.Hypot(geo.DistanceM(at.place(), r.Point), float64(at.alt)/10-r.AltitudeM) <= ErrorM
			}), "seed %d, %+v", seed, r)
		}
	}
}

func TestNodesThatHearReportsInAnotherOrderMakeTheSamePieces(t *testing.T) {
	reports := wander(rand.New(rand.NewPCG(1, 1)), geo.LngLat{Lng: 1, Lat: 1}, 300, 1)
	swapped := slices.Clone(reports)
	for i := 0; i < len(swapped); i += 2 {
		swapped[i], swapped[i+1] = swapped[i+1], swapped[i]
	}
	keys := func(reports []index.Report) (keys []string) {
		for _, s := range piecesOf(index.ID{1, 2, 3}, reports) {
			keys = append(keys, s.Key)
		}
		return keys
	}
	require.Len(t, keys(reports), 6)
	require.Equal(t, keys(reports), keys(swapped))
	require.Len(t, legsOf(t, piecesOf(index.ID{1, 2, 3}, reports)), 1)
}

// docs/reference/tracks.md states these sizes.
func TestAMinuteTakesLittleDisk(t *testing.T) {
	for noiseM, most := range map[float64]int{1: 100, 50: 550} {
		size := 0
		for _, s := range piecesOf(index.ID{}, wander(rand.New(rand.NewPCG(1, 1)), geo.LngLat{Lng: 1, Lat: 1}, 6000, noiseM)) {
			size += len(s.Key) + len(s.Value)
		}
		t.Logf("%d bytes a minute, with fixes that are out by %v m", size/100, noiseM)
		require.LessOrEqual(t, size/100, most)
	}
}

func TestAFloodOfReportsIsBoundedAndSaysSo(t *testing.T) {
	k, random := New(Config{}), rand.New(rand.NewPCG(1, 1))
	for i := range int64(50_000) {
		at := geo.LngLat{Lng: random.Float64()*360 - 180, Lat: random.Float64()*180 - 90}
		k.Hear(index.ID{}, index.Report{Point: at, AltitudeM: random.Float64() * 9000, Time: (someMS + i) * 1000, Source: uint16(i * 7)})
	}
	require.Len(t, k.shards[0].buffers[stream{}].reports, maxReports)
	k.sealDue(true)
	_, p, ok := parsePiece(k.unsaved[0].Key, k.unsaved[0].Value)
	require.True(t, ok && p.crowded)
	require.Equal(t, span{someMS, someMS + 49_999}, p.span())
	require.Less(t, len(k.unsaved[0].Value), 2000)
}

func TestADamagedPieceIsRefused(t *testing.T) {
	s := piecesOf(index.ID{}, wander(rand.New(rand.NewPCG(1, 1)), geo.LngLat{Lng: 1, Lat: 1}, 30, 9))[0]
	for size := range len(s.Value) {
		_, _, ok := parsePiece(s.Key, s.Value[:size])
		require.False(t, ok, size)
	}
}

// BenchmarkReports is a large provider's second: 33,000 reports, and a turn of sealing.
func BenchmarkReports(b *testing.B) {
	k, random, flights := New(Config{}), rand.New(rand.NewPCG(1, 1)), make([]index.ID, 33_000)
	for i := range flights {
		for j := range flights[i] {
			flights[i][j] = byte(random.Uint32())
		}
	}
	reports := wander(random, geo.LngLat{Lng: 1, Lat: 1}, b.N, 1)
	b.ResetTimer()
	for _, r := range reports {
		for _, id := range flights {
			k.Hear(id, r)
		}
		k.sealDue(false)
		k.drop(len(k.unsaved))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(flights)), "ns/report")
}

func TestLateReportsMakeNoMorePieces(t *testing.T) {
	var reports []index.Report
	for _, r := range wander(rand.New(rand.NewPCG(1, 1)), geo.LngLat{Lng: 1, Lat: 1}, 600, 1) {
		late := r
		late.Time -= 59_500_000
		reports = append(reports, r, late)
	}
	k := New(Config{})
	for i, r := range reports {
		if k.Hear(index.ID{}, r); i%2 == 1 {
			k.sealDue(false)
		}
	}
	require.LessOrEqual(t, len(k.unsaved), 11)
}
