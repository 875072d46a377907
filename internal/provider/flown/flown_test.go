package flown

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/provider/timeline"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// takeOff is 20 s before the end of an hour.
const second, takeOff = int64(1e6), 500_000*hourUS - 20e6

// siblings is a network, with the keepers that are up.
type siblings map[string]*Keeper

func (siblings) Listen(func(string, string, []byte), func(string), func(string, net.Conn)) {}

func (s siblings) Dial(_ context.Context, to string) (net.Conn, error) {
	if s[to] == nil {
		return nil, errors.New("down")
	}
	near, far := net.Pipe()
	go s[to].serve("", far)
	return near, nil
}

func newKeeper(t testing.TB, node string, x *index.Index, network siblings) *Keeper {
	return New(Config{Provider: "alpha", Node: node, Dir: t.TempDir(), Index: x, Network: network, Logger: slog.New(slog.DiscardHandler)})
}

func flight(number int) *index.Entry {
	return &index.Entry{Owner: "alpha", ID: index.ID{byte(number), byte(number >> 8), 1}}
}

func report(seconds int) provider.Position {
	return provider.Position{Time: takeOff + int64(seconds)*second, Point: geo.LngLat{Lng: -97 + float64(seconds)/8, Lat: 38.5}, AltitudeM: 420.25}
}

func everything(number int) question { return question{flight(number).ID, 0, math.MaxInt64} }

func TestEachFlightGetsBackItsOwnReports(t *testing.T) {
	k, random, want := newKeeper(t, "alpha-1", nil, nil), rand.New(rand.NewPCG(1, 2)), map[int][]sample{}
	for seconds := range 45 {
		for number := range 100 {
			if at := report(seconds); random.IntN(3) > 0 {
				at.Point.Lat, at.Astray, at.SpeedMS = random.Float64(), random.IntN(2) == 0, provider.Measure{Value: random.Float64(), Known: seconds%2 == 0}
				k.Note(flight(number), at)
				want[number] = append(want[number], sampleOf(at))
			}
		}
		k.Note(&index.Entry{Owner: "bravo", ID: flight(100).ID}, report(seconds)) // It is only in custody.
		if seconds%8 == 0 {
			k.save()
		}
	}
	for number := range 101 {
		found, whole := k.local(t.Context(), everything(number))
		require.True(t, whole)
		require.ElementsMatch(t, want[number], found)
	}
}

func TestDamageIsNeverTakenForReportsOrForNone(t *testing.T) {
	k := newKeeper(t, "alpha-1", nil, nil)
	k.Note(flight(0), report(0))
	k.save()
	files, _ := filepath.Glob(filepath.Join(k.shelf.dir, "*", "*"))
	data, err := os.ReadFile(files[0])
	require.NoError(t, err)
	for i := range data {
		data[i]++
		require.NoError(t, os.WriteFile(files[0], data, 0o600))
		data[i]--
		found, whole := k.local(t.Context(), everything(0))
		require.Empty(t, found)
		require.False(t, whole)
	}
}

func TestATrackJoinsWhatSiblingsHeardAndSaysWhatIsMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x, up := providertest.New(t, providertest.Options{Nodes: 3}).Node("alpha-1").Index, siblings{}
		for node, heard := range map[string][]int{"alpha-1": {6, 7, 8, 30}, "alpha-2": {8, 9, 10, 31}} {
			up[node] = newKeeper(t, node, x, up)
			for _, seconds := range heard {
				at := report(seconds)
				at.Astray = seconds == 7 || seconds == 8 || seconds == 10
				up[node].Note(flight(0), at)
			}
		}
		up["alpha-2"].save()
		aloft := timeline.Aloft{ID: flight(0).ID, From: takeOff, Until: takeOff + 40*second}
		track, err := up["alpha-1"].Track(t.Context(), aloft, math.MinInt64, math.MaxInt64)
		require.NoError(t, err)
		gap := func(from, until int) client.Gap {
			return client.Gap{From: timeOf(report(from).Time), Until: timeOf(report(until).Time)}
		}
		require.Equal(t, []client.Gap{gap(0, 6), gap(10, 30), gap(31, 40)}, track.Gaps)
		require.Equal(t, []string{"alpha-3"}, track.Unheard)
		require.Equal(t, client.FlownConformance{Reports: 7, Outside: 3, Excursions: 2, OutsideS: 7}, track.Conformance)
		require.Equal(t, client.FlownPoint{Time: gap(0, 6).Until, Point: client.LngLat{-96.25, 38.5}, AltitudeM: 420.25, Status: "airborne", Conforming: true}, track.Points[0])

		rows, err := csv.NewReader(bytes.NewReader(track.CSV())).ReadAll()
		require.NoError(t, err)
		require.Len(t, rows, 11)
		require.Equal(t, []string{"gap", "gap", "gap", "false"}, []string{rows[1][4], rows[7][4], rows[10][4], rows[6][5]})
		var drawn struct {
			Features []struct{ Properties struct{ Times []time.Time } }
		}
		require.NoError(t, json.Unmarshal(track.GeoJSON(), &drawn))
		var stretches []int
		for _, f := range drawn.Features {
			stretches = append(stretches, len(f.Properties.Times))
		}
		require.Equal(t, []int{1, 2, 1, 1, 2}, stretches)

		part, err := up["alpha-2"].Track(t.Context(), aloft, report(7).Time, report(10).Time)
		require.NoError(t, err)
		require.Len(t, part.Points, 3)
		require.Empty(t, part.Gaps)
	})
}

func TestALongTrackIsRefusedAndNotCutShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newKeeper(t, "alpha-1", providertest.New(t, providertest.Options{Nodes: 1}).Node("alpha-1").Index, nil)
		for seconds := range MaxReports + 1 {
			if k.Note(flight(0), report(seconds)); seconds%1000 == 0 {
				k.save()
			}
		}
		aloft := timeline.Aloft{ID: flight(0).ID, From: takeOff, Until: report(MaxReports).Time}
		_, err := k.Track(t.Context(), aloft, 0, math.MaxInt64)
		require.ErrorContains(t, err, "ask for a part")
		track, err := k.Track(t.Context(), aloft, 0, aloft.Until)
		require.NoError(t, err)
		require.Equal(t, MaxReports, track.Conformance.Reports)
	})
}

func TestOldHoursGoButALeapOfTimeDeletesNone(t *testing.T) {
	s := shelf{t.TempDir()}
	pruned := func(hour, roomBytes int64) []int64 {
		_, err := s.prune(hour*hourUS, 3*time.Hour, roomBytes)
		hours, unlisted := s.hours()
		require.NoError(t, errors.Join(err, unlisted))
		return hours
	}
	for hour := range int64(3) {
		require.NoError(t, s.put(10+hour, map[index.ID]*run{{1}: newRun((10 + hour) * hourUS)}))
	}
	require.Equal(t, []int64{10, 11, 12, 9000}, pruned(9000, 1<<20))
	require.Equal(t, []int64{10, 11, 12, 13, 9000}, pruned(13, 1<<20))
	require.Equal(t, []int64{11, 12, 13, 14, 9000}, pruned(14, 1<<20))
	require.Equal(t, []int64{12, 13, 14, 9000}, pruned(14, 1))
}

// BenchmarkReports is all that a node does with each report of 33,000 drones that send one a second.
func BenchmarkReports(b *testing.B) {
	const drones, seconds = 33_000, 10
	k, random, flights := newKeeper(b, "alpha-1", nil, nil), rand.New(rand.NewPCG(1, 2)), make([]*index.Entry, drones)
	for number := range flights {
		flights[number] = flight(number)
	}
	for b.Loop() {
		for step := range seconds {
			for _, e := range flights {
				at, noise := report(step), random.Float64()
				at.Time, at.Point, at.AltitudeM = at.Time+int64(noise*1e4), geo.LngLat{Lng: -97 + float64(step)*2e-4, Lat: 38 + (float64(step)+noise)*1e-4}, 400+noise
				at.SpeedMS, at.TrackDeg = provider.Measure{Value: 20 + noise, Known: true}, provider.Measure{Value: 60 + noise, Known: true}
				k.Note(e, at)
			}
		}
		k.save()
	}
	files, _ := filepath.Glob(filepath.Join(k.shelf.dir, "*", "*"))
	info, err := os.Stat(files[0])
	require.NoError(b, err)
	b.ReportMetric(float64(info.Size())/(drones*seconds), "stored-B/report")
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*drones*seconds), "ns/report")
}
