package check

import (
	"math"
	"time"

	"github.com/tidwall/gjson"
)

// Times are Unix microseconds. These two leave room to add any real duration.
const (
	always  int64 = math.MinInt64 / 4
	forever int64 = math.MaxInt64 / 4
)

// volume is an outline, half-open ranges of altitude and time, and nothing derived.
type volume struct {
	Outline    []float64 // lng, lat pairs: a polygon's distinct vertices, or a circle's centre
	RadiusM    float64   // zero for a polygon
	FloorM     float64
	CeilingM   float64
	Start, End int64
}

// piece identifies a volume that an answer showed, without its geometry.
type piece struct {
	Place      uint64
	Start, End int64
}

// plan is a list of volumes as it was asked for.
type plan struct {
	Volumes []volume
	Shape   uint64 // the same for two plans that differ only by a delay
	// Asked is the Shape of the plan that this was cut from, or its own. Lost is where what was cut off ends.
	Asked uint64
	Lost  int64
}

func parseVolume(json gjson.Result) volume {
	v := volume{FloorM: math.Inf(-1), CeilingM: math.Inf(1), Start: always, End: forever}
	json.ForEach(func(key, value gjson.Result) bool {
		if value.Type == gjson.Null {
			return true
		}
		switch key.Str {
		case "polygon":
			v.Outline = parseRing(value)
		case "circle":
			v.Outline = appendNumbers(nil, value.Get("center"))
			v.RadiusM = value.Get("radius_m").Num
		case "floor_m":
			v.FloorM = value.Num
		case "ceiling_m":
			v.CeilingM = value.Num
		case "start":
			v.Start = parseTime(value)
		case "end":
			v.End = parseTime(value)
		}
		return true
	})
	return v
}

// parseRing drops repeated vertices, the closing one included.
func parseRing(json gjson.Result) []float64 {
	ring := make([]float64, 0, 8)
	json.ForEach(func(_, vertex gjson.Result) bool {
		ring = withoutRepeat(appendNumbers(ring, vertex))
		return true
	})
	return withoutClosing(ring)
}

// withoutRepeat drops the last vertex if it is the one before.
func withoutRepeat(ring []float64) []float64 {
	if n := len(ring); n >= 4 && ring[n-2] == ring[n-4] && ring[n-1] == ring[n-3] {
		return ring[:n-2]
	}
	return ring
}

// withoutClosing drops the last vertex if it is the first.
func withoutClosing(ring []float64) []float64 {
	if n := len(ring); n >= 4 && ring[n-2] == ring[0] && ring[n-1] == ring[1] {
		ring = ring[:n-2]
	}
	return ring
}

func appendNumbers(to []float64, pair gjson.Result) []float64 {
	pair.ForEach(func(_, number gjson.Result) bool {
		to = append(to, number.Num)
		return true
	})
	return to
}

// parseTime returns zero for what is not a time; no request's time equals that.
func parseTime(json gjson.Result) int64 {
	t, err := time.Parse(time.RFC3339Nano, json.Str)
	if err != nil {
		return 0
	}
	return t.UnixMicro()
}

func parsePlan(volumes gjson.Result) *plan {
	p := &plan{}
	volumes.ForEach(func(_, json gjson.Result) bool {
		p.add(parseVolume(json))
		return true
	})
	p.Asked = p.Shape
	return p
}

func (p *plan) add(v volume) {
	p.Volumes = append(p.Volumes, v)
	p.Shape = mix(p.Shape, v.shape(), uint64(v.Start-p.first()))
}

func (p *plan) start() int64 {
	start := forever
	for i := range p.Volumes {
		start = min(start, p.Volumes[i].Start)
	}
	return start
}

// first is the start of the first volume listed: the mark by which a delay is measured.
func (p *plan) first() int64 {
	if len(p.Volumes) == 0 {
		return 0
	}
	return p.Volumes[0].Start
}

func (p *plan) end() int64 {
	end := always
	for i := range p.Volumes {
		end = max(end, p.Volumes[i].End)
	}
	return end
}

// shape hashes all but the start time.
func (v *volume) shape() uint64 { return mix(v.place(), uint64(v.End-v.Start)) }

// place hashes all but the times. Winding and the choice of first vertex do not matter.
func (v *volume) place() uint64 {
	var edges uint64
	vertex := func(i int) uint64 { return mix(math.Float64bits(v.Outline[i]), math.Float64bits(v.Outline[i+1])) }
	for i, j := 0, len(v.Outline)-2; i+1 < len(v.Outline); i, j = i+2, i {
		edges += mix(vertex(i) + vertex(j))
	}
	return mix(edges, math.Float64bits(v.RadiusM), math.Float64bits(v.FloorM), math.Float64bits(v.CeilingM))
}

// mix hashes words in order, identically on every machine.
func mix(words ...uint64) uint64 {
	h := uint64(0x9e3779b97f4a7c15)
	for _, w := range words {
		h = (h ^ w) * 0xbf58476d1ce4e5b9
		h = (h ^ h>>29) * 0x94d049bb133111eb
		h ^= h >> 32
	}
	return h
}
