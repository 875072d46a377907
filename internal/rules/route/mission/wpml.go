// This file reads DJI's WPML: the waylines.wpml that the aircraft flies.

package mission

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// DJI does not say how long its actions take, so these are allowed for them.
const (
	actionS   = 5
	panoramaS = 120
)

// liftOffM is the height to which a DJI aircraft takes off, unless the file gives a safe height.
const liftOffM = 1.2

// maxWaylines is the most that one flight takes in turn.
const maxWaylines = 100

// aboveStart is DJI's name for heights above the take-off.
const aboveStart = "relativeToStartPoint"

// DJI Fly is reported to open a Mini 4 Pro's mission that is faster than djiFlyMostMS at djiFlyDefaultMS.
const djiFlyMostMS, djiFlyDefaultMS = 12, 2.5

// m350 is a droneEnumValue, and enterprise lists those of the aircraft that DJI Fly does not fly: the M300, M30, M3E, M350, M3D, M4E, M4D and M400.
// Any other may be flown slowly, so a model that is missing here holds too much sky, and never too little.
const m350 = "89"

var enterprise = []string{"60", "67", "77", m350, "91", "99", "100", "103"}

var wpmlFinishes = map[string]Finish{"goHome": Return, "noAction": Hover, "autoLand": Land, "gotoFirstWaypoint": FirstWaypoint}

// readWPML flies all the waylines in turn, unless one is picked.
func readWPML(document *element, pick string) (*Mission, error) {
	var waylines []line
	config := document.find("missionConfig")
	for _, folder := range document.all("Folder") {
		name := "wayline " + folder.text("waylineId")
		waylines = append(waylines, line{strings.TrimSpace(name), func(m *Mission) error { return m.addWayline(config, folder) }})
	}
	if document.find("Folder", "executeHeightMode") == nil && document.find("Folder", "Placemark", "executeHeight") == nil {
		return nil, errors.New("is a DJI template, with no executeHeightMode or executeHeight; use a KMZ that also has a waylines.wpml, as DJI Pilot 2 exports it")
	}
	if pick != "" {
		chosen, err := choose(waylines, pick)
		if err != nil {
			return nil, err
		}
		waylines = []line{*chosen}
	} else if len(waylines) > maxWaylines {
		return nil, fmt.Errorf("has over %d waylines; split the flight", maxWaylines)
	}
	m := &Mission{Flyers: DJI}
	for _, wayline := range waylines {
		before := len(m.Items)
		if err := wayline.read(m); err != nil && len(waylines) > 1 {
			return nil, fmt.Errorf("%.40s: %w", wayline.name, err)
		} else if err != nil {
			return nil, err
		}
		for k := before; k < len(m.Items) && len(waylines) > 1; k++ {
			if it := &m.Items[k]; it.Name != "" {
				it.Name = fmt.Sprintf("%s of %.40s", it.Name, wayline.name)
			}
		}
	}
	if !slices.Contains(enterprise, config.text("droneInfo", "droneEnumValue")) {
		m.allowForDJIFly()
	}
	return m, nil
}

// allowForDJIFly lets the whole mission be flown at the app's default speed, if any of its own is too high for the app.
func (m *Mission) allowForDJIFly() {
	if !slices.ContainsFunc(m.Items, func(it Item) bool {
		return it.Command == DoChangeSpeed && max(it.Params[1], it.OrSpeedMS) > djiFlyMostMS
	}) {
		return
	}
	for k := range m.Items {
		if it := &m.Items[k]; it.Command == DoChangeSpeed {
			it.FallbackMS = djiFlyDefaultMS
		}
	}
}

// heightMode says what a wayline's heights are above. Some planners state that only as a template does. Of a template's
// modes, only that for the take-off means the same in a wayline.
func heightMode(wayline *element) string {
	mode := wayline.text("executeHeightMode")
	if mode == "" && wayline.text("waylineCoordinateSysParam", "heightMode") == aboveStart {
		return aboveStart
	}
	return mode
}

func (m *Mission) addWayline(config, folder *element) error {
	finish, known := wpmlFinishes[config.text("finishAction")]
	if !known {
		return fmt.Errorf("has finishAction %.40q; use goHome, noAction, autoLand or gotoFirstWaypoint", config.text("finishAction"))
	}
	mode, model := heightMode(folder), config.text("droneInfo", "droneEnumValue")
	reference, known := map[string]Reference{"WGS84": Ellipsoid, "relativeToStartPoint": Takeoff, "realTimeFollowSurface": Ground}[mode]
	if !known {
		return fmt.Errorf("has executeHeightMode %.40q; use WGS84, relativeToStartPoint or realTimeFollowSurface", mode)
	}
	safeM, errSafe := config.number("takeOffSecurityHeight")
	returnM, errReturn := config.number("globalRTHHeight")
	transitMS, errTransit := config.number("globalTransitionalSpeed")
	speedMS, errSpeed := folder.number("autoFlightSpeed")
	startS, errStart := lingerS(folder.all("startActionGroup"))
	if err := cmp.Or(errSafe, errReturn, errTransit, errSpeed, errStart); err != nil {
		return err
	}
	m.Finishes, m.ReturnAltitudeM = []Finish{finish}, returnM
	speedMS = cmp.Or(speedMS, new(float64(DefaultSpeed)))
	var points Mission
	var speeds []Item
	for k, placemark := range folder.all("Placemark") {
		if index := placemark.text("index"); index != "" && index != fmt.Sprint(k) {
			return fmt.Errorf("%s has index %.40q, which is out of order", points.nextName(), index)
		}
		name := points.nextName()
		ownMS, err := placemark.number("waypointSpeed")
		if err == nil {
			err = points.addWPMLPoint(placemark, reference, model)
		}
		if err != nil {
			return fmt.Errorf("%s %s", name, strings.TrimPrefix(err.Error(), name+" "))
		}
		speed := speedItem(name, *cmp.Or(ownMS, speedMS))
		if placemark.text("useGlobalSpeed") == "1" { // DJI does not say which of the two then holds.
			speed.OrSpeedMS = max(0, *speedMS)
		}
		speeds = append(speeds, speed)
	}
	if len(points.Items) == 0 {
		return errNoWaypoints
	}
	first := &points.Items[0]
	first.LingerS += startS
	if m.Items == nil {
		// An M300 ignores the safe height, so it is sure to be reached only on the way up to the first waypoint's.
		safe := climbItem(*cmp.Or(safeM, new(liftOffM)))
		if config.text("flyToWaylineMode") != "safely" || reference != Takeoff || first.AltitudeM < safe.AltitudeM {
			m.Items = []Item{climbItem(liftOffM)}
		}
		m.Items = append(m.Items, safe)
	}
	return m.addDJIPoints(points.Items, speeds, *cmp.Or(transitMS, speedMS))
}

func (m *Mission) addWPMLPoint(placemark *element, reference Reference, model string) error {
	heightM, errHeight := placemark.number("executeHeight")
	dampingM, errDamping := placemark.number("waypointTurnParam", "waypointTurnDampingDist")
	stayS, errStay := lingerS(placemark.all("actionGroup"))
	before := len(m.Items)
	if err := cmp.Or(errHeight, errDamping, errStay, m.addKMLGeometry(placemark.find("Point"), "")); err != nil {
		return err
	} else if heightM == nil || len(m.Items) != before+1 {
		return errors.New("needs one Point and an executeHeight")
	}
	it := &m.Items[before]
	it.Reference, it.AltitudeM, it.LingerS, it.Params[1] = reference, *heightM, stayS, *cmp.Or(dampingM, new(0.0))
	switch mode := placemark.text("waypointTurnParam", "waypointTurnMode"); {
	case mode == "", mode == "coordinateTurn", mode == "toPointAndStopWithDiscontinuityCurvature":
	case mode == passOnCurve && model == m350: // It is reported to fly wide arcs in spite of useStraightLine.
		it.Command = NavSpline
	case isCurve(mode):
		if placemark.text("useStraightLine") != "1" {
			it.Command = NavSpline
		}
	default:
		return fmt.Errorf("has waypointTurnMode %.60q, which is none of DJI's four", mode)
	}
	return nil
}

const passOnCurve = "toPointAndPassWithContinuityCurvature"

func isCurve(turnMode string) bool {
	return turnMode == passOnCurve || turnMode == "toPointAndStopWithContinuityCurvature"
}

// lingerS is the longest that groups of actions hold the aircraft. Those that run along a leg do not.
func lingerS(groups []*element) (seconds float64, _ error) {
	for _, group := range groups {
		if trigger := group.text("actionTrigger", "actionTriggerType"); trigger != "" && trigger != "reachPoint" {
			continue
		}
		first, errFirst := group.number("actionGroupStartIndex")
		last, errLast := group.number("actionGroupEndIndex")
		if err := cmp.Or(errFirst, errLast); err != nil {
			return 0, err
		}
		repeats := 1.0 // A group is repeated at every waypoint in its range.
		if first != nil && last != nil {
			repeats += max(0, *last-*first)
		}
		for _, action := range group.all("action") {
			hoverS, err := action.number("actionActuatorFuncParam", "hoverTime")
			rotateS, errRotate := action.number("actionActuatorFuncParam", "gimbalRotateTime")
			switch {
			case err != nil || errRotate != nil:
				return 0, cmp.Or(err, errRotate)
			case hoverS != nil:
				seconds += repeats * max(0, *hoverS)
			case action.text("actionActuatorFunc") == "panoShot":
				seconds += repeats * panoramaS
			default:
				seconds += repeats * max(actionS, *cmp.Or(rotateS, new(0.0)))
			}
		}
	}
	return seconds, nil
}

var errNoWaypoints = errors.New("has no waypoints")

// climbItem rises on the spot to a height above the take-off. Only the first of a mission's is sure to be flown.
func climbItem(heightM float64) Item {
	return Item{Name: "the take-off", Command: NavTakeOff, Reference: Takeoff, AltitudeM: heightM}
}

// addDJIPoints adds waypoints, each with its speed to the next, and the way to the first. The
// aircraft climbs to that one's height before it sets out or on the way, or comes down once it is there.
func (m *Mission) addDJIPoints(points, speeds []Item, transitMS float64) error {
	if len(points) == 0 {
		return errNoWaypoints
	}
	first := points[0]
	m.Items = append(m.Items,
		Item{Name: first.Name, Command: NavTakeOff, Reference: first.Reference, AltitudeM: first.AltitudeM},
		speedItem("the way to the first waypoint", transitMS),
		Item{Command: NavWaypoint, Reference: SameAsNow, At: first.At},
	)
	for k, it := range points {
		if k > 0 && points[k-1].Command == NavSpline { // A curve through a waypoint bends the legs on both sides.
			it.Command = NavSpline
		}
		if k == 0 { // No curve leads to it.
			it.Command = NavWaypoint
		}
		if err := cmp.Or(it.CheckPlace(), m.add(it, speeds[k])); err != nil {
			return err
		}
	}
	return nil
}
