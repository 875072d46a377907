package tracks

// This file thins about a minute of one flight's reports, and lays that out as a record.

import (
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"math"
	"slices"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// ErrorM is how far a report may be from its track. Thinning takes toleranceM of it. A reader takes
	// as much again when it lets one node's copy stand for another's, and rounding takes the rest.
	ErrorM     = 5
	toleranceM = 2.4
	// silenceMS is the longest time between two reports of one run.
	silenceMS = 10_000
	// maxPoints bounds a piece. Two sources that each report once a second stay within it, however they move.
	maxPoints = 160

	// piecePrefix is followed by the slot of the piece's first point (4 bytes), the flight's id, and a digest of the reports (8).
	// Time comes first so that the book's store only appends, and drops a slot as one range.
	piecePrefix = "k1p"
	slotMS      = 5 * 60_000

	unitsPerDegree = 1e6
	metresPerUnit  = 111_700 / unitsPerDegree // It is the most that a degree measures anywhere.
	fullTurn       = 360 * unitsPerDegree
)

// point is a report. It has no pointer, so the collector never reads the buffers.
type point struct {
	ms            int64
	lng, lat, alt int32 // in units, and in decimetres
	source        uint16
	onGround      bool
	// unverified says that the report came with a replaced pass, or rests on the word of the rival that took it.
	unverified bool
}

func (p point) ground() int64 {
	if p.onGround {
		return 1
	}
	return 0
}

func comparePoints(a, b point) int {
	if a.source != b.source || a.ms != b.ms {
		return cmp.Or(cmp.Compare(a.source, b.source), cmp.Compare(a.ms, b.ms))
	}
	return cmp.Or(cmp.Compare(a.lng, b.lng), cmp.Compare(a.lat, b.lat), cmp.Compare(a.alt, b.alt), cmp.Compare(a.ground(), b.ground()))
}

// follows reports whether p can come next in a run. A run never crosses the antimeridian, as GeoJSON's lines must not.
func (p point) follows(last point) bool {
	if p.source != last.source || p.unverified != last.unverified {
		return false
	}
	if p.ms <= last.ms || p.ms-last.ms > silenceMS {
		return false
	}
	return max(p.lng-last.lng, last.lng-p.lng) <= fullTurn/2
}

// between returns where a drone that flies straight from a to b is at a time.
func between(a, b point, ms int64) point {
	if a.ms == b.ms {
		return a
	}
	share := float64(ms-a.ms) / float64(b.ms-a.ms)
	mix := func(x, y int32) int32 { return x + int32(math.Round(share*float64(y-x))) }
	return point{ms: ms, lng: mix(a.lng, b.lng), lat: mix(a.lat, b.lat), alt: mix(a.alt, b.alt)}
}

func (p point) fromEquator() int32 { return max(p.lat, -p.lat) }

// eastM is the length of a unit of longitude at a latitude.
func eastM(lat int32) float64 {
	return metresPerUnit * math.Cos(float64(lat)/unitsPerDegree*math.Pi/180)
}

// apartM is exact enough for points that are close, and never much too small.
func apartM(a, b point) float64 {
	east, north, up := float64(a.lng-b.lng)*eastM(min(a.fromEquator(), b.fromEquator())), float64(a.lat-b.lat)*metresPerUnit, float64(a.alt-b.alt)/10
	return math.Sqrt(east*east + north*north + up*up)
}

// run is one source's reports with no silence, in order. It is never empty.
type run []point

func (r run) first() point { return r[0] }
func (r run) last() point  { return r[len(r)-1] }

// thin returns the points that must stay, by Douglas and Peucker's method.
func (r run) thin() run {
	nearest := r[0].fromEquator()
	for _, p := range r {
		nearest = min(nearest, p.fromEquator())
	}
	return r.appendKept(run{r[0]}, eastM(nearest))
}

// appendKept leaves out the first point. It measures at each report's own time, so a drone that stops on a straight line keeps that stop.
func (r run) appendKept(kept run, eastM float64) run {
	if len(r) == 1 {
		return kept
	}
	a, b := r.first(), r.last()
	worst, worstSquare, perMS := 0, toleranceM*toleranceM, 1/float64(b.ms-a.ms)
	for i := 1; i < len(r)-1; i++ {
		p := r[i]
		if p.onGround != r[i-1].onGround || p.onGround != r[i+1].onGround {
			worst = i
			break
		}
		share := float64(p.ms-a.ms) * perMS
		off := func(at, from, to int32) float64 { return float64(at-from) - share*float64(to-from) }
		east, north, up := off(p.lng, a.lng, b.lng)*eastM, off(p.lat, a.lat, b.lat)*metresPerUnit, off(p.alt, a.alt, b.alt)/10
		if square := east*east + north*north + up*up; square > worstSquare {
			worst, worstSquare = i, square
		}
	}
	if worst == 0 {
		return append(kept, b)
	}
	return r[worst:].appendKept(r[:worst+1].appendKept(kept, eastM), eastM)
}

// piece is what one node has kept of some reports.
type piece struct {
	runs []run
	// crowded says that there were too many, and some are lost. They were between the piece's first and last points.
	crowded bool
}

// seal sorts and thins reports, of which there must be some, all verified or all not. Nodes that have heard the same ones make the same record.
func seal(id index.ID, reports []point, crowded bool) (_ book.Put, firstMS int64) {
	slices.SortFunc(reports, comparePoints)
	reports = slices.Compact(reports)
	p, points, start := piece{crowded: crowded}, 0, 0
	for i := 1; i <= len(reports); i++ {
		if i == len(reports) || !reports[i].follows(reports[i-1]) {
			thinned := run(reports[start:i]).thin()
			p.runs, points, start = append(p.runs, thinned), points+len(thinned), i
		}
	}
	if points > maxPoints { // Single points say nothing of the time between them.
		p = piece{crowded: true}
		slices.SortStableFunc(reports, func(a, b point) int { return cmp.Compare(a.ms, b.ms) })
		for i := range maxPoints / 2 {
			p.runs = append(p.runs, run{reports[i*(len(reports)-1)/(maxPoints/2-1)]})
		}
	}
	firstMS = p.span().from
	value := p.encode(firstMS / slotMS * slotMS)
	digest := fnv.New64a()
	digest.Write(value)
	return book.Put{Key: slotKey(firstMS/slotMS) + string(id[:]) + string(digest.Sum(nil)), Value: value}, firstMS
}

func (p piece) span() span {
	s := span{math.MaxInt64, math.MinInt64}
	for _, r := range p.runs {
		s = span{min(s.from, r.first().ms), max(s.until, r.last().ms)}
	}
	return s
}

func slotKey(slot int64) string {
	return string(binary.BigEndian.AppendUint32([]byte(piecePrefix), uint32(max(slot, 0))))
}

// The flags in a piece's first byte.
const crowdedFlag, unverifiedFlag = 1, 2

// encode writes varints: its flags, and then each run's source, length and points. A
// point is its differences from the one before, in time (doubled, and odd on the ground) and in each coordinate.
func (p piece) encode(slotStartMS int64) []byte {
	value, last := []byte{0}, point{ms: slotStartMS}
	if p.crowded {
		value[0] |= crowdedFlag
	}
	if p.runs[0].first().unverified {
		value[0] |= unverifiedFlag
	}
	for _, r := range p.runs {
		value = binary.AppendVarint(binary.AppendVarint(value, int64(r.first().source)), int64(len(r)))
		for _, next := range r {
			for _, n := range [...]int64{2*(next.ms-last.ms) + next.ground(), int64(next.lng - last.lng), int64(next.lat - last.lat), int64(next.alt - last.alt)} {
				value = binary.AppendVarint(value, n)
			}
			last = next
		}
	}
	return value
}

// parsePiece returns false for a record that is damaged.
func parsePiece(key string, value []byte) (id index.ID, p piece, ok bool) {
	name := []byte(key[len(piecePrefix):])
	if len(name) < 4+len(id) || len(value) < 2 {
		return id, p, false
	}
	unverified := value[0]&unverifiedFlag != 0
	id, p.crowded, value, ok = index.ID(name[4:]), value[0]&crowdedFlag != 0, value[1:], true
	read := func() int64 {
		n, size := binary.Varint(value)
		ok, value = ok && size > 0, value[max(size, 0):]
		return n
	}
	last := point{ms: int64(binary.BigEndian.Uint32(name)) * slotMS}
	for ok && len(value) > 0 {
		source, points := uint16(read()), read()
		if points < 1 || points > maxPoints {
			return id, p, false
		}
		r := make(run, points)
		for i := range r {
			time := read()
			r[i] = point{last.ms + time>>1, last.lng + int32(read()), last.lat + int32(read()), last.alt + int32(read()), source, time&1 == 1, unverified}
			last = r[i]
		}
		p.runs = append(p.runs, r)
	}
	return id, p, ok
}
