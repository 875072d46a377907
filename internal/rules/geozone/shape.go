package geozone

// This file reads where a zone is: its outlines and their heights.

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/golang/geo/s2"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
)

const (
	// longestEdge is in degrees of longitude. GeoJSON's edges are straight on a map and
	// a volume's are great circles. Over this length the two stay within about 10 cm.
	longestEdge = 0.02
	// otherGeoidM is added round heights above a sea level that is not the built-in one.
	otherGeoidM = 15
	footM       = 0.3048
	// flatMargin is closed round an outline with no area, in degrees. It covers positions that were rounded to four decimals.
	flatMargin = 1e-4
)

// layerNames are what each standard calls the unit, and the lower and the upper limit with their references.
type layerNames struct{ unit, lower, lowerReference, upper, upperReference string }

func (n layerNames) all() []string {
	return []string{n.unit, n.lower, n.lowerReference, n.upper, n.upperReference}
}

var (
	ed318         = layerNames{"uom", "lower", "lowerReference", "upper", "upperReference"}
	ed318Capitals = layerNames{"UOM", "lower", "lowerReference", "upper", "upperReference"}
	ed269         = layerNames{"uomDimensions", "lowerLimit", "lowerVerticalReference", "upperLimit", "upperVerticalReference"}

	surfaces = map[string]string{"AGL": client.AboveGround, "AMSL": client.AboveSeaLevel, "WGS84": client.AboveEllipsoid}
)

var errLargeZone = fmt.Errorf("it has over %d outlines or %d vertices; split it into several zones", geo.MaxVolumes, geo.MaxVertices)

// joinShapes refuses a zone as soon as it has too much for one plan, so that no more of it is read.
func joinShapes(shapes, more []geo.Volume) ([]geo.Volume, error) {
	if len(shapes)+len(more) > geo.MaxVolumes || verticesOf(more) > geo.MaxVertices {
		return nil, errLargeZone
	}
	return append(shapes, more...), nil
}

// readShapes returns volumes, with no true times yet, that are few and simple enough for one plan.
func (r *reader) readShapes(p parts) (shapes []geo.Volume, _ error) {
	for _, geometry := range p.geometry {
		some, err := r.readGeometry(geometry, p.layer)
		if err != nil {
			return nil, err
		}
		if shapes, err = joinShapes(shapes, some); err != nil {
			return nil, err
		}
	}
	switch {
	case len(shapes) == 0:
		return nil, errors.New("it has no geometry")
	case verticesOf(shapes) > geo.MaxVertices:
		return nil, errLargeZone
	}
	return shapes, nil
}

// readGeometry gives each outline the nearest limits: its own, its collection's, or else the zone's.
func (r *reader) readGeometry(geometry gjson.Result, outer members) (shapes []geo.Volume, _ error) {
	whole := geometry.Map()
	parts := geometry.Array()
	if whole["geometries"].IsArray() {
		parts = whole["geometries"].Array()
	}
	if whole["layer"].IsObject() {
		outer = whole["layer"].Map()
	}
	for _, part := range parts {
		outline := part.Map()
		layer, names := outer, ed318
		if projection := outline["horizontalProjection"]; given(projection) {
			outline, layer, names = projection.Map(), outline, ed269
		} else if outline["layer"].IsObject() {
			layer = outline["layer"].Map()
		}
		if slices.ContainsFunc(ed269.all(), func(name string) bool { return given(layer[name]) }) {
			names = ed269
		} else if given(layer["UOM"]) && names == ed318 {
			names = ed318Capitals
		}
		some, err := r.readOutlines(outline)
		for i := 0; i < len(some) && err == nil; i++ {
			err = r.readHeights(&some[i], layer, names)
		}
		if err != nil {
			return nil, err
		}
		if outline["radius"].Exists() && word(layer[names.unit]) == "FT" {
			r.note("Publishers differ on whether a radius is in the unit of the heights, so it is taken in metres.")
		}
		if shapes, err = joinShapes(shapes, some); err != nil {
			return nil, err
		}
	}
	return shapes, nil
}

func verticesOf(shapes []geo.Volume) (n int) {
	for i := range shapes {
		n += max(1, len(shapes[i].Polygon))
	}
	return n
}

func (r *reader) readOutlines(outline members) (shapes []geo.Volume, _ error) {
	polygons := []gjson.Result{outline["coordinates"]}
	switch word(outline["type"]) {
	case "CIRCLE":
		return readCircle(outline["center"], outline["radius"])
	case "POINT":
		return readCircle(outline["coordinates"], outline["extent"].Get("radius"))
	case "MULTIPOLYGON":
		polygons = outline["coordinates"].Array()
	case "POLYGON":
	default:
		return nil, unreadable("a geometry's type", outline["type"], "Polygon, MultiPolygon, Circle, or Point with an extent")
	}
	for _, polygon := range polygons {
		some, err := r.readPolygon(polygon)
		if err != nil {
			return nil, err
		}
		if shapes, err = joinShapes(shapes, some); err != nil {
			return nil, err
		}
	}
	return shapes, nil
}

func (r *reader) readPolygon(polygon gjson.Result) (shapes []geo.Volume, _ error) {
	var rings [][]geo.LngLat
	for i, value := range polygon.Array() {
		ring, err := r.readRing(value)
		switch {
		case err != nil:
			return nil, err
		case i == 0 && len(ring) < 3:
			return nil, unreadable("a polygon's ring", value, "a list of at least three positions")
		case i == 0, len(ring) >= 3 && !isFlat(ring):
			rings = append(rings, ring)
		}
	}
	switch {
	case len(rings) == 0:
		return nil, unreadable("a polygon's coordinates", polygon, "a list of rings")
	case goesRound(rings[0]):
		return r.closeWorld(rings)
	case len(rings) > 1:
		r.note("Its holes are closed too, since a volume has none.")
	}
	for _, ring := range rings { // Some publishers list separate outlines where holes belong, so every ring is closed.
		shape, err := r.closeRing(ring)
		if err != nil {
			return nil, err
		}
		shapes = append(shapes, shape)
	}
	return shapes, nil
}

// isFlat reports whether a ring lies within about a centimetre of one line, and so closes nothing.
func isFlat(ring []geo.LngLat) bool {
	const widthDegrees = 1e-7
	apart := func(at geo.LngLat) float64 { return math.Hypot(at.Lng-ring[0].Lng, at.Lat-ring[0].Lat) }
	far := slices.MaxFunc(ring, func(a, b geo.LngLat) int { return cmp.Compare(apart(a), apart(b)) })
	return !slices.ContainsFunc(ring, func(at geo.LngLat) bool {
		return math.Abs((at.Lng-ring[0].Lng)*(far.Lat-ring[0].Lat)-(at.Lat-ring[0].Lat)*(far.Lng-ring[0].Lng)) > widthDegrees*apart(far)
	})
}

// readNumber also takes a number in quotes, as some publishers write them.
func readNumber(value gjson.Result) (float64, bool) {
	if value.Type == gjson.Number {
		return value.Num, !math.IsInf(value.Num, 0)
	}
	x, err := strconv.ParseFloat(strings.TrimSpace(value.Str), 64)
	return x, err == nil && !math.IsInf(x, 0) && !math.IsNaN(x)
}

func readPosition(value gjson.Result) (geo.LngLat, error) {
	lng, hasLng := readNumber(value.Get("0"))
	lat, hasLat := readNumber(value.Get("1"))
	if at := (geo.LngLat{Lng: lng, Lat: lat}); hasLng && hasLat && at.Valid() {
		return at, nil
	}
	return geo.LngLat{}, unreadable("a position", value, "[longitude, latitude] in degrees")
}

func readCircle(center, radius gjson.Result) ([]geo.Volume, error) {
	at, err := readPosition(center)
	metres, ok := readNumber(radius)
	if err == nil && (!ok || metres < geo.MinRadiusM || metres > geo.MaxRadiusM) {
		err = unreadable("a circle's radius", radius, fmt.Sprintf("above 0 and at most %d m", geo.MaxRadiusM))
	}
	return []geo.Volume{{Center: at, RadiusM: metres}}, err
}

func (r *reader) readRing(ring gjson.Result) (corners []geo.LngLat, err error) {
	ring.ForEach(func(_, position gjson.Result) bool {
		var at geo.LngLat
		at, err = readPosition(position)
		corners = append(corners, at)
		return err == nil && r.spend(1)
	})
	return corners, err
}

// straighten returns a ring with vertices that keep its edges straight on a map. It stops once there are over maxItems.
func (r *reader) straighten(corners []geo.LngLat) (ring []geo.LngLat) {
	for i := 0; i < len(corners) && len(ring) <= maxItems && r.spend(0); i++ {
		ring = r.appendEdge(ring, corners[i], corners[(i+1)%len(corners)])
	}
	return ring
}

func (r *reader) closeRing(corners []geo.LngLat) (geo.Volume, error) {
	v := geo.Volume{Polygon: r.straighten(corners)}
	switch {
	case !r.spend(volumeWork):
		return v, errTooMuch
	case len(v.Polygon) > maxItems:
		return v, errLargeZone
	case isFlat(corners):
		v.Polygon = hullOf(squaresRound(append(v.Polygon, corners[0])))
		r.note("An outline has no area, so %g degrees round it are closed.", flatMargin)
	}
	if problem := checkOutline(v.Polygon); problem != "" {
		v.Polygon = hullOf(v.Polygon)
		if checkOutline(v.Polygon) != "" {
			return v, errors.New("a polygon " + problem)
		}
		r.note("An outline crosses or touches itself, or has over %d vertices, so its convex hull is closed.", geo.MaxVertices)
	}
	return v, nil
}

// squaresRound returns the corners of a square round each point.
func squaresRound(points []geo.LngLat) (corners []geo.LngLat) {
	for _, at := range points {
		for _, side := range [][2]float64{{-1, -1}, {1, -1}, {1, 1}, {-1, 1}} {
			lng, lat := at.Lng+float64(side[0]*flatMargin), at.Lat+float64(side[1]*flatMargin)
			corners = append(corners, geo.LngLat{Lng: math.Remainder(lng, 360), Lat: max(-90, min(90, lat))})
		}
	}
	return corners
}

// appendEdge appends from, and vertices that keep the edge straight on a map. It goes the shorter way round.
func (r *reader) appendEdge(ring []geo.LngLat, from, to geo.LngLat) []geo.LngLat {
	across, up := math.Remainder(to.Lng-from.Lng, 360), to.Lat-from.Lat
	if from == to {
		return ring
	} else if across == 0 {
		return append(ring, from)
	}
	steps := math.Ceil(math.Sqrt(math.Abs(across)*math.Hypot(across, up)) / longestEdge)
	r.spend(int(steps))
	for step := range int(steps) {
		part := float64(step) / steps
		ring = append(ring, geo.LngLat{Lng: math.Remainder(from.Lng+float64(part*across), 360), Lat: from.Lat + float64(part*up)})
	}
	return ring
}

// checkOutline returns what keeps a ring from being a volume's outline, or "".
func checkOutline(ring []geo.LngLat) string {
	if len(ring) < 3 {
		return "has no area"
	}
	_, err := geo.NewPlan([]geo.Volume{{Polygon: ring, CeilingM: 1, End: 1}})
	if fault, ok := errors.AsType[*geo.FieldError](err); ok {
		return fault.Problem
	}
	return ""
}

func hullOf(ring []geo.LngLat) (hull []geo.LngLat) {
	query, vertices := s2.NewConvexHullQuery(), map[s2.Point]geo.LngLat{}
	for _, at := range ring {
		point := s2.PointFromLatLng(s2.LatLngFromDegrees(at.Lat, at.Lng))
		query.AddPoint(point)
		vertices[point] = at
	}
	for _, point := range query.ConvexHull().Vertices() {
		if at, ok := vertices[point]; ok { // The hull of a line, or of over half the globe, has points of its own.
			hull = append(hull, at)
		}
	}
	return hull
}

// layerWork is what reading a layer costs, in vertices. Thousands of outlines may share one layer, and each reads it.
func layerWork(layer members, names layerNames) int {
	const memberBytes, vertexBytes = 16, 64
	bytes := memberBytes * len(layer)
	for _, name := range names.all() {
		bytes += len(layer[name].Raw)
	}
	return bytes / vertexBytes
}

// readHeights sets the floor and the ceiling of a valid outline.
func (r *reader) readHeights(v *geo.Volume, layer members, names layerNames) error {
	if !r.spend(layerWork(layer, names)) {
		return errTooMuch
	}
	unitM, known := map[string]float64{"M": 1, "FT": footM}[word(layer[names.unit])]
	if names != ed269 {
		for name, value := range layer { // A misspelt unit would otherwise turn feet into metres.
			if given(value) && !slices.Contains(names.all(), name) {
				return errors.New("a layer may have only uom, lower, lowerReference, upper and upperReference")
			}
		}
		if !given(layer[names.unit]) {
			unitM, known = 1, true
		}
	}
	if !known {
		return unreadable(names.unit, layer[names.unit], "m or ft")
	}
	floorM, _, err := r.readLimit(v, layer, names.lower, names.lowerReference, unitM, true)
	if err != nil {
		return err
	}
	_, ceilingM, err := r.readLimit(v, layer, names.upper, names.upperReference, unitM, false)
	v.FloorM, v.CeilingM = heights.Outward(max(geo.MinAltitudeM, floorM), min(geo.MaxAltitudeM, ceilingM))
	lower, hasLower := readNumber(layer[names.lower])
	upper, hasUpper := readNumber(layer[names.upper])
	if v.FloorM >= v.CeilingM || hasLower && hasUpper && lower >= upper && word(layer[names.lowerReference]) == word(layer[names.upperReference]) {
		v.FloorM, v.CeilingM = geo.MinAltitudeM, geo.MaxAltitudeM
		r.note("Its upper limit is not above its lower one, so it is closed at every height.")
	}
	return err
}

// readLimit returns the lowest and the highest that a limit may lie over an outline, above the ellipsoid.
func (r *reader) readLimit(v *geo.Volume, layer members, name, reference string, unitM float64, isFloor bool) (lowM, highM float64, _ error) {
	height, isNumber := readNumber(layer[name])
	surface := surfaces[word(layer[reference])]
	lowM, highM, side := math.Inf(-1), math.Inf(1), map[bool]string{true: "floor", false: "ceiling"}[isFloor]
	switch {
	case !given(layer[name]):
		r.note("It has no %s limit where the standards put one, so it has no %s.", map[bool]string{true: "lower", false: "upper"}[isFloor], side)
		return lowM, highM, nil
	case !isNumber:
		return 0, 0, unreadable(name, layer[name], "a number")
	case !given(layer[reference]):
		r.note("It does not say what its %s is above, so it has none.", side)
		return lowM, highM, nil
	case surface == "":
		return 0, 0, unreadable(reference, layer[reference], "AGL, AMSL or WGS84")
	case surface == client.AboveGround && height <= 0 && isFloor: // Nothing passes beneath the ground.
		return lowM, highM, nil
	}
	level, lacking := r.site.Level(surface, v)
	if lacking != "" {
		r.note("The ground under it is not known, so it has no %s. Give the ground's elevation, or give the nodes elevation tiles.", side)
		return lowM, highM, nil
	}
	if surface == client.AboveSeaLevel && r.otherGeoid && r.site.GeoidM == nil {
		level.ErrorM += otherGeoidM
		r.note("The file has a sea level of its own, so %d m is added round heights above it. Give the geoid's height to avoid that.", otherGeoidM)
	}
	return height*unitM + level.LowM - level.ErrorM, height*unitM + level.HighM + level.ErrorM, nil
}
