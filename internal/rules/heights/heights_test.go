package heights

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
)

func at(lng, lat, radiusM float64) *geo.Volume {
	return &geo.Volume{Center: geo.LngLat{Lng: lng, Lat: lat}, RadiusM: radiusM, FloorM: 60, CeilingM: 90}
}

// The points are those that NGA publishes with its interpolation program for EGM96.
func TestTheGeoidAgreesWithPublishedPoints(t *testing.T) {
	for _, p := range [][3]float64{
		{38.6281550, 269.7791550, -31.628}, {-14.6212170, 305.0211140, -2.969}, {46.8743190, 102.4487290, -43.575},
		{-23.6174460, 133.8747120, 15.871}, {38.6254730, 359.9995000, 50.066}, {-0.4667440, 0.0023000, 17.329},
	} {
		level, _ := new(Site).Level(client.AboveSeaLevel, at(math.Remainder(p[1], 360), p[0], 0))
		require.InDelta(t, p[2], level.LowM, 0.12)
		require.InDelta(t, p[2], level.HighM, 0.12)
	}
}

func TestALevelHoldsEveryPointUnderAnOutline(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for k := range 3000 {
		lng, lat := []float64{360*r.Float64() - 180, 180, -179.9}[k%3], max(-90, min(200*r.Float64()-100, 90))
		whole, _ := new(Site).Level(client.AboveSeaLevel, at(lng, lat, 60_000))
		inner := at(math.Remainder(lng+0.7*r.Float64()-0.35, 360), max(-90, min(lat+0.7*r.Float64()-0.35, 90)), 0)
		part, _ := new(Site).Level(client.AboveSeaLevel, inner)
		require.True(t, whole.LowM <= part.LowM+1e-9 && part.HighM <= whole.HighM+1e-9, "%v at %v, %v does not hold %v", whole, lng, lat, part)
	}
}

// tiles writes a tile of ground that is 400 m high, with a hill of 700 m at its middle and a void near its north-west corner.
func tiles(t *testing.T, name string, side int) string {
	samples, dir := make([]byte, 2*side*side), t.TempDir()
	for k := range side * side {
		binary.BigEndian.PutUint16(samples[2*k:], 400)
	}
	binary.BigEndian.PutUint16(samples[2*(side/2*side+side/2):], 700)
	binary.BigEndian.PutUint16(samples[2*(side/10*side+side/10):], 1<<15)
	require.NoError(t, os.WriteFile(filepath.Join(dir, name), samples, 0o600))
	return dir
}

func TestTerrain(t *testing.T) {
	for _, side := range []int{1201, 3601} {
		terrain, err := OpenTerrain(tiles(t, "N38W098.hgt", side), 5)
		require.NoError(t, err)
		site := Site{client.Datum{Above: client.AboveGround, GeoidM: new(-27.0)}, terrain}
		for under, want := range map[*geo.Volume][2]float64{
			at(-97.5, 38.503, 100): {428, 468}, at(-97.5, 38.503, 400): {428, 768}, at(-97.4, 38.4, 20_000): {428, 768},
		} {
			require.Nil(t, site.ToEllipsoid(under))
			require.Equal(t, want, [2]float64{under.FloorM, under.CeilingM})
		}
		for _, unknown := range []*geo.Volume{at(-97.9, 38.9, 100), at(-97.001, 38.5, 500), at(97.5, 38.5, 1), at(-97.5, -38.5, 1)} {
			require.ErrorContains(t, site.ToEllipsoid(unknown), "ground_elevation_m: is needed")
			require.False(t, site.Buried(unknown))
		}
		require.True(t, site.Buried(at(-97.3, 38.5, 100)))
		require.False(t, site.Buried(&geo.Volume{Center: geo.LngLat{Lng: -97.3, Lat: 38.5}, CeilingM: 369}))
	}
}

func TestBadTilesAreRefusedByName(t *testing.T) {
	for want, dir := range map[string]string{
		"holds no elevation tile": t.TempDir(), "must be unzipped": tiles(t, "N38W098.hgt.zip", 11), "has 242 bytes": tiles(t, "N38W098.hgt", 11),
	} {
		_, err := OpenTerrain(dir, 5)
		require.ErrorContains(t, err, want)
	}
}

func TestConversions(t *testing.T) {
	for _, test := range []struct {
		datum client.Datum
		want  [2]float64
	}{
		{client.Datum{Above: "ellipsoid"}, [2]float64{60, 90}},
		{client.Datum{Above: "sea_level", GeoidM: new(-30.0)}, [2]float64{30, 60}},
		{client.Datum{Above: "sea_level"}, [2]float64{60 - 31.6 - GeoidErrorM, 90 - 31.6 + GeoidErrorM}},
		{client.Datum{Above: "takeoff", GeoidM: new(-30.0), TakeoffElevationM: new(200.0)}, [2]float64{230, 260}},
		{client.Datum{Above: "ground", GroundM: []float64{100, 120}}, [2]float64{160, 210}},
		{client.Datum{Above: "ground", GeoidM: new(-30.0), GroundElevationM: []float64{100, 120}}, [2]float64{130, 180}},
	} {
		v, site := at(-90.220845, 38.628155, 30), Site{Datum: test.datum}
		require.Nil(t, site.ToEllipsoid(v))
		require.InDeltaSlice(t, test.want[:], []float64{v.FloorM, v.CeilingM}, 0.1, "%+v", test.datum)
		require.True(t, site.FromEllipsoid(v))
		require.InDeltaSlice(t, []float64{60, 90}, []float64{v.FloorM, v.CeilingM}, 0.011, "%+v", test.datum)
	}
	for want, datum := range map[string]client.Datum{
		"above: must be":                     {Above: "agl"},
		"takeoff_elevation_m: is needed":     {Above: "takeoff"},
		"geoid_m: has no effect":             {GeoidM: new(-30.0)},
		"ground_m: has no effect":            {GroundM: []float64{1, 2}},
		"takeoff_elevation_m: has no effect": {Above: "sea_level", TakeoffElevationM: new(200.0)},
		"ground_m: cannot stand beside":      {Above: "ground", GroundM: []float64{1, 2}, GroundElevationM: []float64{1, 2}},
	} {
		require.ErrorContains(t, (&Site{Datum: datum}).ToEllipsoid(at(0, 0, 1)), want)
	}
}

func TestTilesHaveOneDigestOnlyIfTheyPlaceTheGroundAlike(t *testing.T) {
	digest := func(name string, elevationM byte, errorM float64) Digest {
		dir := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), bytes.Repeat([]byte{0, elevationM}, 1201*1201), 0o600))
		terrain, err := OpenTerrain(dir, errorM)
		require.NoError(t, err)
		return terrain.Digest()
	}
	first := digest("N00E000.hgt", 200, 3)
	require.Equal(t, first, digest("n00e000.SRTMGL3.hgt", 200, 3))
	others := []Digest{digest("N00E001.hgt", 200, 3), digest("N00E000.hgt", 201, 3), digest("N00E000.hgt", 200, 4), (*Terrain)(nil).Digest()}
	require.NotContains(t, others, first)
}

func TestTheNodesRoundAPointBoundItsSeaLevel(t *testing.T) {
	for lng := -1800; lng <= 1800; lng += 9 {
		for lat := -900; lat <= 900; lat += 9 {
			lowM, highM := SeaAround(lng, lat, 10)
			m := geoidAt((float64(lng)/10+180)*nodesPerDegree, (90-float64(lat)/10)*nodesPerDegree)
			require.True(t, float64(lowM)-1e-6 <= m && m <= float64(highM) && highM-lowM <= 15, "at %d, %d: %v is not in %d to %d", lng, lat, m, lowM, highM)
		}
	}
}

func TestAShownVolumeIsTheSameSkyWhenItIsSentBack(t *testing.T) {
	random, shown := rand.New(rand.NewPCG(1, 2)), 0
	for range 2000 {
		lowM := 500 * random.Float64()
		ground := []float64{lowM, lowM + 60*random.Float64()}
		for _, datum := range []client.Datum{
			{Above: "sea_level"}, {Above: "sea_level", GeoidM: new(lowM / 10)}, {Above: "takeoff", TakeoffElevationM: &lowM},
			{Above: "ground", GroundM: ground}, {Above: "ground", GroundElevationM: ground},
		} {
			held, site := at(360*random.Float64()-180, 160*random.Float64()-80, 5000*random.Float64()+1), Site{Datum: datum}
			held.FloorM, held.CeilingM = Outward(lowM, lowM+100*random.Float64())
			back := *held
			if site.FromEllipsoid(&back) {
				require.Less(t, back.FloorM, back.CeilingM)
				require.Nil(t, site.ToEllipsoid(&back))
				shown++
			}
			require.Equal(t, *held, back, "%+v", datum)
		}
	}
	require.Greater(t, shown, 7500)
}
