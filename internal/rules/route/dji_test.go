package route

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// wayline writes a Folder. Each point is metres east, north and up from the fixtures' home.
func wayline(id int, speedMS float64, turn string, points ...[3]float64) string {
	text := fmt.Sprintf("<Folder><waylineId>%d</waylineId><executeHeightMode>relativeToStartPoint</executeHeightMode><autoFlightSpeed>%v</autoFlightSpeed>", id, speedMS)
	for _, p := range points {
		text += fmt.Sprintf("<Placemark><Point><coordinates>%.8f,%.8f</coordinates></Point><executeHeight>%v</executeHeight>"+
			"<waypointTurnParam><waypointTurnMode>%s</waypointTurnMode></waypointTurnParam></Placemark>", longitudeAt(p[0]), latitudeAt(p[1]), p[2], turn)
	}
	return text + "</Folder>"
}

func wpml(finish string, waylines ...string) string {
	return "<kml><Document><missionConfig><flyToWaylineMode>safely</flyToWaylineMode><takeOffSecurityHeight>30</takeOffSecurityHeight>" +
		"<finishAction>" + finish + "</finishAction></missionConfig>" + strings.Join(waylines, "") + "</Document></kml>"
}

// litchi is a mission from the fixtures' home that lands at its end.
func litchi(altitudeMode int, points ...[3]float64) *Request {
	file := "latitude,longitude,altitude(m),altitudemode\n"
	for _, p := range points {
		file += fmt.Sprintf("%.8f,%.8f,%v,%d\n", latitudeAt(p[1]), longitudeAt(p[0]), p[2], altitudeMode)
	}
	r := with(request(file), fromHome)
	r.Finish = "land"
	return r
}

func seenAt(p [3]float64, seconds float64) sighting {
	return sighting{longitudeAt(p[0]), latitudeAt(p[1]), 222 + p[2], seconds}
}

func apartM(a, b [3]float64) float64 { return math.Hypot(math.Hypot(a[0]-b[0], a[1]-b[1]), a[2]-b[2]) }

// catmullRom is a point of the centripetal spline between the middle two of four, by Barry and Goldman's pyramid.
func catmullRom(p [][3]float64, share float64) [3]float64 {
	var knots [4]float64
	for k := 1; k < 4; k++ {
		knots[k] = knots[k-1] + math.Sqrt(apartM(p[k-1], p[k]))
	}
	at := knots[1] + share*(knots[2]-knots[1])
	blend := func(a, b [3]float64, i, j int) (c [3]float64) {
		for k := range c {
			c[k] = a[k] + (b[k]-a[k])*(at-knots[i])/(knots[j]-knots[i])
		}
		return c
	}
	middle := blend(p[1], p[2], 1, 2)
	return blend(blend(blend(p[0], p[1], 0, 1), middle, 0, 2), blend(middle, blend(p[2], p[3], 2, 3), 1, 3), 1, 2)
}

func TestDJICurvesHoldACatmullRomSpline(t *testing.T) {
	for _, points := range [][][3]float64{
		{{100, 0, 60}, {0, 0, 60}, {0, 2000, 60}, {100, 2000, 60}},
		{{600, 0, 60}, {0, 0, 60}, {0, 600, 60}, {600, 600, 60}},
		{{20, 0, 60}, {0, 0, 60}, {0, 900, 60}, {-40, 900, 60}},
		{{0, 0, 40}, {0, 30, 90}, {0, 1500, 90}, {0, 1530, 40}},
		{{0, 0, 40}, {0, 0, 90}, {0, 1500, 90}, {0, 1500, 40}},
		{{1000, 0, 60}, {0, 0, 60}, {0, 50, 60}, {1000, 50, 60}},
	} {
		for _, speedMS := range []float64{4, 12} {
			var flown []sighting
			seconds := points[0][2]/2 + math.Hypot(points[0][0], points[0][1])/speedMS + max(apartM(points[0], points[1])/speedMS, (points[1][2]-points[0][2])/2)
			for share, last := 0.0, points[1]; share <= 1; share += 0.02 {
				p := catmullRom(points, share)
				seconds, last = seconds+apartM(last, p)/speedMS, p
				flown = append(flown, seenAt(p, seconds))
			}
			checkSightings(t, with(request(wpml("autoLand", wayline(0, speedMS, "toPointAndPassWithContinuityCurvature", points...))), fromHome), flown, nil)
			checkSightings(t, with(litchi(0, points...), atSpeed(speedMS)), flown, nil)
		}
	}
	straight := wpml("autoLand", wayline(0, 10, "toPointAndStopWithDiscontinuityCurvature", [3]float64{600, 0, 60}, [3]float64{0, 0, 60}, [3]float64{0, 600, 60}))
	checkSightings(t, with(request(straight), fromHome), []sighting{seenAt([3]float64{0, 300, 60}, 190)}, []sighting{seenAt([3]float64{-20, 300, 60}, 190)})
	requireRefusal(t, with(request(strings.ReplaceAll(straight, "toPointAndStop", "orbit")), fromHome), "waypoint 1 has waypointTurnMode")
}

func TestEveryWaylineIsFlown(t *testing.T) {
	var waylines []string
	for k := range 5 {
		waylines = append(waylines, wayline(k, 10, "", [3]float64{300 * float64(k), 0, 60}, [3]float64{300 * float64(k), 400, 60}))
	}
	r := with(request(wpml("autoLand", waylines...)), fromHome)
	first, between, last := seenAt([3]float64{0, 200, 60}, 50), seenAt([3]float64{150, 200, 60}, 95), seenAt([3]float64{1200, 200, 60}, 410)
	checkSightings(t, r, []sighting{first, between, last}, []sighting{seenAt([3]float64{0, 400, 10}, 120)})
	flights, err := Fly(r, nil)
	require.NoError(t, err)
	require.Equal(t, "waypoint 2 of wayline 4", flights[0].Arrivals[9].Name)
	r.Line = "1"
	checkSightings(t, r, []sighting{first}, []sighting{between, last})
	requireRefusal(t, request(wpml("autoLand", strings.Repeat(waylines[0], 101))), "has over 100 waylines")
}

func TestWhatDJILeavesOpenIsReserved(t *testing.T) {
	file := wpml("goHome", wayline(0, 10, "", [3]float64{0, 1000, 60}, [3]float64{1000, 1000, 60}))
	changed := func(old, next string) *Request { return with(request(strings.Replace(file, old, next, 1)), fromHome) }
	tilting := []sighting{seenAt([3]float64{0, 200, 12}, 21)}
	checkSightings(t, changed("safely", "pointToPoint"), tilting, nil)
	checkSightings(t, changed("", ""), []sighting{seenAt([3]float64{250, 250, 25}, 345)}, tilting) // An optimal return comes down on its way.
	checkSightings(t, changed("</Placemark>", "<waypointSpeed>2</waypointSpeed><useGlobalSpeed>1</useGlobalSpeed></Placemark>"),
		[]sighting{seenAt([3]float64{900, 1000, 60}, 220), seenAt([3]float64{900, 1000, 60}, 580)}, nil)
	checkSightings(t, changed("</Placemark>", "<actionGroup><action><actionActuatorFuncParam><gimbalRotateTime>300</gimbalRotateTime></actionActuatorFuncParam></action></actionGroup></Placemark>"),
		[]sighting{seenAt([3]float64{0, 1000, 60}, 425)}, nil)
}

// Litchi adds to the take-off the ground's rise from the first waypoint.
func TestLitchiAboveGround(t *testing.T) {
	for _, c := range []struct{ firstM, laterM float64 }{{200, 250}, {300, 250}, {230, 330}} {
		r := litchi(1, [3]float64{0, 300, 60}, [3]float64{0, 900, 60}, [3]float64{0, 1500, 60})
		r.GroundElevationM = []float64{min(c.firstM, c.laterM), max(c.firstM, c.laterM)}
		checkSightings(t, r, []sighting{seenAt([3]float64{0, 300, 60}, 60), seenAt([3]float64{0, 1200, 60 + c.laterM - c.firstM}, 170)}, nil)
	}
}

func TestAnotherAppsFileIsRefusedByName(t *testing.T) {
	const line = "<LineString><altitudeMode>absolute</altitudeMode><coordinates>-93,45,290 -93,45.009,290</coordinates></LineString>"
	for _, data := range []string{
		`<ExtendedData xmlns:mis="www.dji.com"><mis:actionOnFinish>GoHome</mis:actionOnFinish></ExtendedData>`,
		`<ExtendedData><type xmlns="www.dji.com">Waypoint</type></ExtendedData>`, `<ExtendedData><mis:type>Waypoint</mis:type></ExtendedData>`,
	} {
		requireRefusal(t, request("<kml><Document><Placemark>"+data+line+"</Placemark></Document></kml>"), "is a mission in DJI Pilot's own KML")
	}
	checkSightings(t, request(`<kml><Placemark><ExtendedData><Data name="by"><value>www.dji.com</value></Data></ExtendedData>`+line+"</Placemark></kml>"), []sighting{northAt(500, 50)}, nil)
	requireRefusal(t, request("longitude,latitude,altitude\n-93,45,40\n-93,45.009,40"), "a Litchi CSV begins with latitude")
	for _, more := range [][2]string{{`, "extent": {"radius": 700}`, ""}, {`, "layer": {"upper": 120}`, ""}, {"", `"identifier": "B1", "restriction": "PROHIBITED"`}} {
		zone := fmt.Sprintf(`{"type": "Feature", "geometry": {"type": "Point", "coordinates": [-93, 45, 262]%s}, "properties": {%s}}`, more[0], more[1])
		requireRefusal(t, request(`{"type": "FeatureCollection", "features": [`+zone+","+zone+"]}"), "holds geozones, and no route")
	}
}

func flownBy(model int, file string) *Request {
	info := fmt.Sprintf("<missionConfig><droneInfo><droneEnumValue>%d</droneEnumValue></droneInfo>", model)
	return with(request(strings.Replace(file, "<missionConfig>", info, 1)), fromHome)
}

func TestAMiniMayCrawlWhenItIsToldToHurry(t *testing.T) {
	at := func(speedMS float64) string {
		return wpml("autoLand", wayline(0, speedMS, "", [3]float64{0, 0, 60}, [3]float64{0, 2000, 60}))
	}
	fast, slow := seenAt([3]float64{0, 1000, 60}, 118), seenAt([3]float64{0, 1000, 60}, 430)
	checkSightings(t, flownBy(68, at(12.7)), []sighting{fast, slow}, nil)
	checkSightings(t, flownBy(68, at(12)), []sighting{fast}, []sighting{slow})
	for _, enterprise := range []int{77, 99, 100, 103} {
		checkSightings(t, flownBy(enterprise, at(12.7)), []sighting{fast}, []sighting{slow})
	}
	checkSightings(t, flownBy(999, at(12.7)), []sighting{fast, slow}, nil)
}

func TestAnM350MayCurveAStraightLine(t *testing.T) {
	file := wpml("autoLand", wayline(0, 10, "toPointAndPassWithContinuityCurvature", [][3]float64{{0, 0, 60}, {0, 1000, 60}, {1000, 1000, 60}, {1000, 0, 60}}...))
	file = strings.ReplaceAll(file, "</Placemark>", "<useStraightLine>1</useStraightLine></Placemark>")
	straight, curved := seenAt([3]float64{500, 1000, 60}, 190), seenAt([3]float64{500, 1125, 60}, 190)
	checkSightings(t, flownBy(89, file), []sighting{straight, curved}, nil)
	checkSightings(t, flownBy(77, file), []sighting{straight}, []sighting{curved})
}

var asInATemplate = strings.NewReplacer("<executeHeightMode>", "<waylineCoordinateSysParam><heightMode>", "</executeHeightMode>", "</heightMode></waylineCoordinateSysParam>")

func TestWaylinesMayStateTheirHeightsAsATemplateDoes(t *testing.T) {
	file := asInATemplate.Replace(wpml("autoLand", wayline(0, 10, "", [3]float64{0, 0, 60}, [3]float64{0, 1000, 60})))
	checkSightings(t, flownBy(77, file), []sighting{seenAt([3]float64{0, 500, 60}, 85)}, nil)
	requireRefusal(t, flownBy(77, strings.ReplaceAll(file, "relativeToStartPoint", "EGM96")), "has executeHeightMode")
	requireRefusal(t, request(zipped(t, "wpmz/template.kml", strings.ReplaceAll(file, "executeHeight", "height"))), "use a KMZ that also has a waylines.wpml")
}

func TestATemplateMustAgreeWithItsWaylines(t *testing.T) {
	route := func(points ...[3]float64) string {
		return wpml("autoLand", wayline(0, 10, "coordinateTurn", points...))
	}
	a, b, c := [3]float64{0, 0, 60}, [3]float64{0, 1000, 60}, [3]float64{1000, 1000, 60}
	waylines := route(a, b, c)
	survey := func(corners string) string {
		return wpml("autoLand", "<Folder><Placemark><Polygon><outerBoundaryIs><LinearRing><coordinates>"+corners+"</coordinates></LinearRing></outerBoundaryIs></Polygon></Placemark></Folder>")
	}
	changed := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(waylines) }
	const hover = "<actionGroup><action><actionActuatorFuncParam><hoverTime>90</hoverTime></actionActuatorFuncParam></action></actionGroup>"
	for _, each := range []struct{ template, differsIn string }{
		{waylines, ""},
		{wpml("goHome"), ""},
		{survey("-93,45 -93,45.009 -92.987,45.009"), ""},
		{survey("-93,45 -93,45.009 -93.02,45.009"), "the area that is surveyed"},
		{route(a, c, b), "the coordinates of waypoint 2"},
		{route(a, b), "their number of waypoints, 2 and 3"},
		{changed(">60<", ">90<"), "the height of waypoint 1"},
		{changed("<Folder>", "<Folder><globalHeight>90</globalHeight>", "<Point>", "<useGlobalHeight>1</useGlobalHeight><Point>"), "the height of waypoint 1"},
		{changed("relativeToStartPoint", "EGM96"), "heightMode"},
		{changed(">10<", ">4<"), "the waypointSpeed of waypoint 1"},
		{changed("autoLand", "goHome"), "finishAction"},
		{changed("<Point>", hover+"<Point>"), "the actions of waypoint 1"},
		{changed("coordinateTurn", "toPointAndPassWithContinuityCurvature", "<Point>", "<useStraightLine>0</useStraightLine><Point>"), "the waypointTurnMode of waypoint 2"},
	} {
		template := strings.ReplaceAll(asInATemplate.Replace(each.template), "executeHeight", "height")
		r := with(request(zipped(t, "wpmz/template.kml", template, "wpmz/waylines.wpml", waylines)), fromHome)
		if each.differsIn == "" {
			checkSightings(t, r, []sighting{seenAt([3]float64{0, 500, 60}, 85)}, nil)
		} else {
			requireRefusal(t, r, "differ in "+each.differsIn)
		}
	}
}
