// This file compares the two halves of DJI's KMZ.
//
// An aircraft flies waylines.wpml, but DJI Pilot 2 may first make that again from template.kml.
// A tool that has rewritten only one of them leaves two missions, and nothing says which is flown.

package mission

import (
	"cmp"
	"fmt"
	"math"

	"github.com/golang/geo/s2"

	"github.com/airpact/airpact/internal/rules/geo"
)

const (
	// Two figures, in metres, seconds or m/s, are the same if they are this close.
	sameFigure = 0.1
	samePlaceM = 1
	// surveyGapM is how far a survey's lines may stay from a corner of its area.
	surveyGapM = 500
)

// checkTemplate refuses a template that states another flight than the waylines do. What only one of them states is no difference.
func checkTemplate(template, waylines string) error {
	drawn, err := documentOf(template)
	if err != nil {
		return fmt.Errorf("has a template.kml that %w", err)
	}
	flown, err := documentOf(waylines)
	if err != nil {
		return err
	}
	if what := difference(drawn, flown); what != "" {
		return fmt.Errorf("has a template.kml and a waylines.wpml that differ in %s, and either may be flown; "+
			"export it again from DJI Pilot 2, or use waylines.wpml alone if the aircraft gets that as it is", what)
	}
	return nil
}

func documentOf(content string) (*element, error) {
	text, err := asText(content)
	if err != nil {
		return nil, err
	}
	root, err := parseXML(text)
	return root.find("kml", "Document"), err
}

// difference names the first thing in which two documents differ, or is empty.
func difference(drawn, flown *element) string {
	templates, waylines := drawn.all("Folder"), flown.all("Folder")
	switch {
	case drawn.find("Folder", "Placemark") == nil: // DJI Fly's template has no route.
		return ""
	case len(templates) > maxWaylines:
		return "their number of routes"
	}
	for k, template := range templates {
		var what string
		switch {
		case template.find("Placemark", "Point") == nil:
			what = surveyDifference(template, flown)
		case k >= len(waylines):
			what = "their number of routes"
		default:
			what = routeDifference(template, waylines[k])
		}
		if what != "" {
			return what
		}
	}
	for _, field := range []string{"finishAction", "flyToWaylineMode", "takeOffSecurityHeight", "globalRTHHeight", "globalTransitionalSpeed"} {
		if differ(drawn.text("missionConfig", field), flown.text("missionConfig", field)) {
			return field
		}
	}
	return ""
}

// surveyDifference checks that the waylines span a survey's area or strip. DJI does not publish how it draws the lines.
func surveyDifference(template, flown *element) string {
	corners := pointsOf(append(template.all("Placemark", "Polygon", "outerBoundaryIs", "LinearRing"), template.all("Placemark", "LineString")...)...)
	if corners == nil {
		return ""
	}
	spanned := s2.EmptyRect()
	for _, at := range pointsOf(flown.all("Folder", "Placemark", "Point")...) {
		spanned = spanned.AddPoint(s2.LatLngFromDegrees(at.Lat, at.Lng))
	}
	for _, at := range corners {
		const earthRadiusM = 6_371_000
		if spanned.DistanceToLatLng(s2.LatLngFromDegrees(at.Lat, at.Lng)).Radians()*earthRadiusM > surveyGapM {
			return "the area that is surveyed"
		}
	}
	return ""
}

func routeDifference(template, wayline *element) string {
	drawn, flown := template.all("Placemark"), wayline.all("Placemark")
	if len(drawn) != len(flown) {
		return fmt.Sprintf("their number of waypoints, %d and %d", len(drawn), len(flown))
	}
	mode, flownMode := template.text("waylineCoordinateSysParam", "heightMode"), heightMode(wayline)
	if mode != "" && (mode == aboveStart) != (flownMode == aboveStart) {
		return "heightMode"
	}
	globalHeight, globalTurn := template.text("globalHeight"), template.text("globalWaypointTurnMode")
	globalSpeed, flownSpeed := template.text("autoFlightSpeed"), wayline.text("autoFlightSpeed")
	for k, a := range drawn {
		b := flown[k]
		setting := func(flag, global string, own ...string) string {
			if a.text(flag) == "1" {
				return cmp.Or(global, a.text(own...))
			}
			return cmp.Or(a.text(own...), global)
		}
		height := setting("useGlobalHeight", globalHeight, "height")
		if flownMode == "WGS84" && mode != "WGS84" {
			height = onEllipsoid(height, a)
		}
		var field string
		switch here, there := pointsOf(a.find("Point")), pointsOf(b.find("Point")); {
		case len(here) != 1, len(there) != 1, geo.DistanceM(here[0], there[0]) > samePlaceM:
			field = "coordinates"
		case differ(height, b.text("executeHeight")):
			field = "height"
		case differ(setting("useGlobalSpeed", globalSpeed, "waypointSpeed"), cmp.Or(b.text("waypointSpeed"), flownSpeed)):
			field = "waypointSpeed"
		case isCurve(setting("useGlobalTurnParam", globalTurn, "waypointTurnParam", "waypointTurnMode")) && onlyTemplateCurves(a, b, k, len(drawn)):
			field = "waypointTurnMode"
		case stayS(a) > stayS(b)+actionS:
			field = "actions"
		default:
			continue
		}
		return fmt.Sprintf("the %s of waypoint %d", field, k+1)
	}
	return ""
}

// onlyTemplateCurves reports whether the waylines go straight through a waypoint whose template has a curving
// turn. DJI's own apps make the first and last waypoints stops.
func onlyTemplateCurves(drawn, flown *element, k, count int) bool {
	if k == 0 || k == count-1 || drawn.text("useStraightLine") != "0" {
		return false
	}
	return !isCurve(flown.text("waypointTurnParam", "waypointTurnMode")) || flown.text("useStraightLine") == "1"
}

// onEllipsoid converts a template's height by the two figures that its waypoint gives for one height. It is empty if those are missing.
func onEllipsoid(height string, waypoint *element) string {
	heightM, okHeight := number(height)
	ownM, okOwn := number(waypoint.text("height"))
	ellipsoidM, okEllipsoid := number(waypoint.text("ellipsoidHeight"))
	if !okHeight || !okOwn || !okEllipsoid {
		return ""
	}
	return fmt.Sprint(heightM + ellipsoidM - ownM)
}

// stayS is how long a waypoint's actions say that they hover.
func stayS(waypoint *element) (seconds float64) {
	for _, hover := range waypoint.all("actionGroup", "action", "actionActuatorFuncParam", "hoverTime") {
		if s, ok := number(hover.text()); ok {
			seconds += s
		}
	}
	return seconds
}

// differ reports whether two values are both given, and are neither the same word nor the same figure.
func differ(a, b string) bool {
	x, okX := number(a)
	y, okY := number(b)
	if okX && okY {
		return math.Abs(x-y) > sameFigure
	}
	return a != "" && b != "" && a != b
}

// pointsOf returns the positions in some geometries, or nil if any cannot be read.
func pointsOf(geometries ...*element) (points []geo.LngLat) {
	var m Mission
	for _, geometry := range geometries {
		if m.addKMLGeometry(geometry, "") != nil {
			return nil
		}
	}
	for k := range m.Items {
		points = append(points, *m.Items[k].At)
	}
	return points
}
