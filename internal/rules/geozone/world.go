package geozone

// This file closes a zone that goes all round the world, such as one for everywhere but a
// country. No volume can be so large or have a hole, so it is cut into many.

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

const (
	// tileDegrees is the longest side of a tile.
	tileDegrees = 9
	// seamDegrees is more than a tile's edge strays from its parallel.
	seamDegrees = 0.2
)

type box struct{ west, south, east, north float64 }

func boxOf(ring []geo.LngLat) box {
	b := box{180, 90, -180, -90}
	for _, at := range ring {
		b = box{min(b.west, at.Lng), min(b.south, at.Lat), max(b.east, at.Lng), max(b.north, at.Lat)}
	}
	return b
}

func (b box) corners() []geo.LngLat {
	return []geo.LngLat{{Lng: b.west, Lat: b.south}, {Lng: b.east, Lat: b.south}, {Lng: b.east, Lat: b.north}, {Lng: b.west, Lat: b.north}}
}

func (b box) grown(degrees float64) box {
	return box{max(-180, b.west-degrees), max(-90, b.south-degrees), min(180, b.east+degrees), min(90, b.north+degrees)}
}

func (b box) area() float64 { return (b.east - b.west) * (b.north - b.south) }

// goesRound reports whether a ring is the outline of a box from 180° west to 180° east.
func goesRound(ring []geo.LngLat) bool {
	b := boxOf(ring)
	isMissing := func(corner geo.LngLat) bool { return !slices.Contains(ring, corner) }
	isInside := func(at geo.LngLat) bool { return math.Abs(at.Lng) < 180 && at.Lat > b.south && at.Lat < b.north }
	return b.east-b.west == 360 && b.north > b.south && !slices.ContainsFunc(b.corners(), isMissing) && !slices.ContainsFunc(ring, isInside)
}

// closeWorld closes the box of the first ring, but for the largest of the others.
func (r *reader) closeWorld(rings [][]geo.LngLat) (shapes []geo.Volume, _ error) {
	world := boxOf(rings[0]).grown(seamDegrees)
	if len(rings) == 1 {
		return r.tile(world), nil
	} else if len(rings) > 2 {
		r.note("Its holes are closed too, but for the largest.")
	}
	hole := slices.MaxFunc(rings[1:], func(a, b []geo.LngLat) int { return cmp.Compare(boxOf(a).area(), boxOf(b).area()) })
	gap := boxOf(hole).grown(seamDegrees)
	outer := gap.grown(seamDegrees)
	for land := frame(hole, outer); len(land) > 0 && r.spend(volumeWork); land = land[1:] {
		outline := r.straightenWithin(land[0], outer)
		if problem := checkOutline(outline); problem == "" {
			shapes = append(shapes, geo.Volume{Polygon: outline})
		} else if pieces := halve(land[0]); pieces != nil {
			land = append(land, pieces...)
		} else { // A hull would close the hole.
			return nil, errors.New("it goes round the world, and the land about its hole " + problem)
		}
	}
	return slices.Concat(shapes,
		r.tile(box{-180, world.south, gap.west, world.north}), r.tile(box{gap.east, world.south, 180, world.north}),
		r.tile(box{gap.west, world.south, gap.east, gap.south}), r.tile(box{gap.west, gap.north, gap.east, world.north})), nil
}

// straightenWithin is straighten, but spends few vertices on the sides of a box, which tiles overlap.
func (r *reader) straightenWithin(corners []geo.LngLat, b box) (ring []geo.LngLat) {
	for i := 0; i < len(corners) && len(ring) <= maxItems && r.spend(0); i++ {
		from, to := corners[i], corners[(i+1)%len(corners)]
		if from.Lat != to.Lat || from.Lat != b.south && from.Lat != b.north {
			ring = r.appendEdge(ring, from, to)
			continue
		}
		for step, steps := 0.0, math.Ceil(math.Abs(to.Lng-from.Lng)); step < steps; step++ {
			ring = append(ring, geo.LngLat{Lng: from.Lng + float64((to.Lng-from.Lng)*step)/steps, Lat: from.Lat})
		}
	}
	return ring
}

// frame cuts what lies between a ring and a box in two, from the ring's most western and most eastern vertices.
func frame(ring []geo.LngLat, b box) [][]geo.LngLat {
	byLongitude := func(a, b geo.LngLat) int { return cmp.Compare(a.Lng, b.Lng) }
	twiceArea := 0.0
	for i, at := range ring {
		next := ring[(i+1)%len(ring)]
		twiceArea += (at.Lng - next.Lng) * (at.Lat + next.Lat)
	}
	first := slices.Index(ring, slices.MinFunc(ring, byLongitude))
	ring = slices.Concat(ring[first:], ring[:first+1])
	if twiceArea < 0 { // From here on it runs anticlockwise, so along its south first.
		slices.Reverse(ring)
	}
	turn := slices.Index(ring, slices.MaxFunc(ring, byLongitude))
	west, east, c := geo.LngLat{Lng: b.west, Lat: ring[0].Lat}, geo.LngLat{Lng: b.east, Lat: ring[turn].Lat}, b.corners()
	return [][]geo.LngLat{
		slices.Concat(ring[:turn+1], []geo.LngLat{east, c[1], c[0], west}),
		slices.Concat(ring[turn:], []geo.LngLat{west, c[3], c[2], east}),
	}
}

// halve cuts a ring across the longer side of its box, into as many rings as that makes.
// It returns nil if the ring is no larger than a tile, or is seen to cross itself.
func halve(ring []geo.LngLat) (pieces [][]geo.LngLat) {
	b := boxOf(ring)
	if max(b.east-b.west, b.north-b.south) <= tileDegrees {
		return nil
	}
	// The cut is a meridian of the ring as it is turned.
	turned := func(at geo.LngLat) geo.LngLat { return at }
	cut := (b.west + b.east) / 2
	if b.north-b.south > b.east-b.west {
		turned, cut = func(at geo.LngLat) geo.LngLat { return geo.LngLat{Lng: at.Lat, Lat: at.Lng} }, (b.south+b.north)/2
	}
	const clearDegrees = 1e-5 // A vertex any nearer would leave a piece with no area.
	along := make([]float64, len(ring))
	for i, at := range ring {
		along[i] = turned(at).Lng
	}
	for _, x := range slices.Sorted(slices.Values(along)) {
		if math.Abs(x-cut) < clearDegrees {
			cut = x + 2*clearDegrees
		}
	}
	// An edge has the number of its first vertex.
	var edges []int
	crossing, next := map[int]geo.LngLat{}, func(i int) int { return (i + 1) % len(ring) }
	for i := range ring {
		if from, to := turned(ring[i]), turned(ring[next(i)]); (from.Lng < cut) != (to.Lng < cut) {
			edges, crossing[i] = append(edges, i), geo.LngLat{Lng: cut, Lat: from.Lat + float64((to.Lat-from.Lat)*(cut-from.Lng))/(to.Lng-from.Lng)}
		}
	}
	if len(edges) == 0 {
		return nil
	}
	// The cut is inside the ring from each odd crossing to the next, whose edge leads back.
	slices.SortFunc(edges, func(i, j int) int { return cmp.Compare(crossing[i].Lat, crossing[j].Lat) })
	partner := map[int]int{}
	for k, edge := range edges {
		if partner[edge] = edges[k^1]; ((along[edge] < cut) == (along[edges[0]] < cut)) != (k%2 == 0) {
			return nil
		}
	}
	taken := make([]bool, len(ring))
	for first := range ring {
		var piece []geo.LngLat
		for i := first; !taken[i]; i = next(i) {
			taken[i], piece = true, append(piece, ring[i])
			if back, crosses := partner[i]; crosses {
				piece, i = append(piece, turned(crossing[i]), turned(crossing[back])), back
			}
		}
		if piece != nil {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

// tile covers a box with volumes that share their edges.
func (r *reader) tile(b box) (tiles []geo.Volume) {
	columns, rows := math.Ceil((b.east-b.west)/tileDegrees), math.Ceil((b.north-b.south)/tileDegrees)
	lng := func(k float64) float64 { return min(b.east, b.west+float64((b.east-b.west)*k)/columns) }
	lat := func(k float64) float64 { return min(b.north, b.south+float64((b.north-b.south)*k)/rows) }
	for x := 0.0; x < columns && r.spend(int(rows)*(4+volumeWork)); x++ {
		for y := 0.0; y < rows; y++ {
			tiles = append(tiles, geo.Volume{Polygon: box{lng(x), lat(y), lng(x + 1), lat(y + 1)}.corners()})
		}
	}
	return tiles
}
