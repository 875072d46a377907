package geo

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestRefusalsNameTheField(t *testing.T) {
	a, b, c, d := LngLat{1, 1}, LngLat{1.01, 1}, LngLat{1.01, 1.01}, LngLat{1, 1.01}
	changed := func(change func(*Volume)) Volume {
		v := polygon(a, b, c)
		change(&v)
		return v
	}
	for name, test := range map[string]struct {
		volume Volume
		want   string
	}{
		"vertex twice, no area": {polygon(a, b, a, d), ".polygon: crosses or touches itself"},
		"there and back":        {polygon(a, b, a), ".polygon: has no area"},
		"identical vertices":    {polygon(a, a, a), ".polygon: has no area"},
		"along a meridian":      {polygon(a, LngLat{1, 1.005}, d), ".polygon: has no area"},
		"bow tie":               {polygon(a, c, b, d), ".polygon: crosses or touches itself"},
		"twice round":           {polygon(a, b, c, a, b, c), ".polygon: crosses or touches itself"},
		"two vertices":          {polygon(a, b), ".polygon: needs at least 3"},
		"empty":                 {polygon([]LngLat{}...), ".polygon: needs at least 3"},
		"latitude first":        {polygon(a, b, LngLat{44, -93}), ".polygon: [44, -93] is not"},
		"not a number":          {polygon(a, b, LngLat{math.NaN(), 1}), ".polygon: [NaN, 1] is not"},
		"continental":           {polygon(a, b, LngLat{1, 15}), ".polygon: is too large"},
		"antipodal":             {polygon(a, b, LngLat{-179, -1}), ".polygon: is too large"},
		"both shapes":           {changed(func(v *Volume) { v.RadiusM = 5 }), ": has both"},
		"no radius":             {circle(a, 0), ".circle.radius_m"},
		"huge radius":           {circle(a, MaxRadiusM+1), ".circle.radius_m"},
		"centre":                {circle(LngLat{181, 0}, 5), ".circle.center"},
		"flat":                  {changed(func(v *Volume) { v.CeilingM = v.FloorM }), ".ceiling_m: must be above"},
		"no floor":              {changed(func(v *Volume) { v.FloorM = math.Inf(-1) }), ".floor_m"},
		"no ceiling":            {changed(func(v *Volume) { v.CeilingM = math.NaN() }), ".ceiling_m"},
		"instant":               {changed(func(v *Volume) { v.End = v.Start }), ".end: must be after"},
		"no start":              {changed(func(v *Volume) { v.Start = Always }), ".start"},
		"no end":                {changed(func(v *Volume) { v.End = Forever }), ".end"},
	} {
		_, err := NewPlan([]Volume{circle(a, 1), test.volume})
		require.ErrorAs(t, err, new(*FieldError), name)
		require.ErrorContains(t, err, "volumes[1]"+test.want, name)
	}
	_, err := NewArea(polygon(a, a, a))
	require.ErrorContains(t, err, "area.polygon: has no area")
}

func TestLimits(t *testing.T) {
	v := rectangle(metro, 0, 0, 10, 10)
	v.Polygon = append(v.Polygon, v.Polygon[0])
	full := slices.Repeat([]Volume{v}, MaxVolumes)
	require.Equal(t, MaxVertices, mustPlan(t, full...).Vertices())
	for want, volumes := range map[string][]Volume{
		"volumes: needs at least one": nil,
		"volumes: has 4001 volumes":   append(full, v),
		"volumes: has 20002 vertices": {spiral(MaxVertices+2, 0)},
	} {
		_, err := NewPlan(volumes)
		require.ErrorContains(t, err, want)
	}
}

func TestRepeatedVerticesAreKeptButDoNoHarm(t *testing.T) {
	v := rectangle(metro, 0, 0, 10, 10)
	v.Polygon = append(v.Polygon, v.Polygon[3], place(metro, 0.0004, -0.0004), v.Polygon[0])
	p := mustPlan(t, v)
	require.Equal(t, v, p.Volume(0))
	require.Len(t, p.outline(0, new(room)).ring, 4)
}

func TestBinaryRoundTrip(t *testing.T) {
	forAll(t, 1, func(t *rapid.T, r *rand.Rand) {
		volumes := make([]Volume, 1+r.IntN(4))
		for i := range volumes {
			volumes[i] = anyOutline(r, anyPlace(r), anySizeM(r))
		}
		p := mustPlan(t, volumes...)
		data := p.AppendBinary(nil)
		q, err := decodePlan(data)
		require.NoError(t, err)
		require.Equal(t, p, q)
		require.Equal(t, volumes, q.Volumes())
		for _, bad := range [][]byte{data[:r.IntN(len(data))], append(data, 0), append([]byte{2}, data[1:]...)} {
			_, err = decodePlan(bad)
			require.ErrorIs(t, err, ErrEncoding)
		}
	})
}

func TestOnlyAnAreaDecodesUnbounded(t *testing.T) {
	area, err := NewArea(Volume{Center: LngLat{1, 2}, RadiusM: 3, FloorM: math.Inf(-1), CeilingM: math.Inf(1), Start: Always, End: Forever})
	require.NoError(t, err)
	require.JSONEq(t, `{"circle":{"center":[1,2],"radius_m":3}}`, string(area.AppendVolumeJSON(nil, 0)))
	back, err := DecodeArea(area.AppendBinary(nil))
	require.NoError(t, err)
	require.Equal(t, area, back)
	_, err = decodePlan(area.AppendBinary(nil))
	require.ErrorContains(t, err, "volumes[0].floor_m")
}

func TestVolumeJSON(t *testing.T) {
	v := polygon(LngLat{-93.25, 44.9}, LngLat{-93.2412345, 44.9}, LngLat{-93.25, 44.910000000000004})
	v.FloorM, v.End = -0.5, v.End+120
	require.JSONEq(t, `{"polygon":[[-93.25,44.9],[-93.2412345,44.9],[-93.25,44.910000000000004]],"floor_m":-0.5,"ceiling_m":130,
		"start":"1970-01-01T10:00:00Z","end":"1970-01-01T11:00:00.00012Z"}`, string(mustPlan(t, v).AppendVolumeJSON(nil, 0)))
}

func TestNumbersAndTimesMatchTheStandardLibrary(t *testing.T) {
	forAll(t, 1000, func(t *rapid.T, r *rand.Rand) {
		scale := math.Pow10(r.IntN(16))
		x := math.Round((r.Float64()*2-1)*math.Pow10(r.IntN(9)-3)*scale) / scale
		if r.IntN(3) == 0 {
			x = math.Nextafter(x, r.NormFloat64())
		}
		if want, got := strconv.FormatFloat(x, 'f', -1, 64), string(appendNumber([]byte("["), x)); "["+want != got {
			t.Fatalf("%s written as %s", want, got)
		}
		steps := r.Int64N(360e7+1) - 180e7
		steps /= int64(math.Pow10(r.IntN(10)))
		steps -= steps % int64(math.Pow10(r.IntN(10)))
		if want, got := strconv.FormatFloat(float64(steps)/1e7, 'f', -1, 64), string(appendSteps(nil, int32(steps))); want != got {
			t.Fatalf("%s written from its steps as %s", want, got)
		}
		us := firstTime + r.Int64N(lastTime-firstTime)
		us -= us % int64(math.Pow10(r.IntN(9)))
		if want, got := time.UnixMicro(us).UTC().Format(`"`+time.RFC3339Nano+`"`), string(AppendTimeJSON(nil, us)); want != got {
			t.Fatalf("%s written as %s", want, got)
		}
	})
}

func FuzzDecodePlan(f *testing.F) {
	f.Add(mustPlan(f, circle(metro, 30), rectangle(metro, 0, 0, 10, 10)).AppendBinary(nil))
	f.Add(mustPlan(f, spiral(26, 0), rectangle(LngLat{0, 90}, -5, -5, 5, 5)).AppendBinary(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		p, err := decodePlan(data)
		if err != nil {
			return
		}
		require.Equal(t, data, p.AppendBinary(nil))
		require.Equal(t, p, mustPlan(t, p.Volumes()...))
		for i := range p.Len() {
			require.True(t, Overlap(p, i, p, i))
			require.Equal(t, Overlap(p, i, p, 0), Overlap(p, 0, p, i))
			require.True(t, json.Valid(p.AppendVolumeJSON(nil, i)))
		}
	})
}

func decodePlan(data []byte) (*Plan, error) { return (*Meter)(nil).Decode(data, false) }
