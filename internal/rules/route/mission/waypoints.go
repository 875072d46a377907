// This file reads a Mission Planner .waypoints.

package mission

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// readWaypoints reads rows of index, current, frame, command, seven parameters and
// autocontinue. The file says neither which autopilot flies it, nor which aircraft.
func readWaypoints(text string) (*Mission, error) {
	if err := checkRows(text); err != nil {
		return nil, err
	}
	m := &Mission{Flyers: ArduPilot | PX4, Unprojected: true, IsTable: true}
	var mark decimalMark
	version, lines, place, lastID := "", 0, 0, -1
	for row := range strings.Lines(text) {
		lines++
		if content := strings.Trim(row, " \t\n,;\""); content == "" || content[0] == '#' {
			continue
		}
		name, columns := fmt.Sprint("line ", lines), columnsOf(row)
		if version == "" {
			version = strings.Join(columns, " ")
			if version != "QGC WPL 110" && version != "QGC WPL 120" {
				return nil, fmt.Errorf(`%s must be "QGC WPL 110" or "QGC WPL 120"`, name)
			}
			continue
		}
		it, err := readRow(name, columns, &mark)
		// Ground stations number the rows afresh, and leave a jump's target as it is.
		written := it.ID
		it.ID = place
		switch isHome := place == 0 && version == "QGC WPL 110"; {
		case err != nil:
		case written <= lastID:
			err = fmt.Errorf("%s has index %d, which is out of order", name, written)
		case isHome && written != 0:
			err = fmt.Errorf("%s has index %d, so some ground stations would fly it and others take it for home; put row 0, which is home, before it", name, written)
		case isHome:
			m.FlownHome, err = unlikeHome(it), m.setHome(it)
		default:
			err = m.add(it)
		}
		if err != nil {
			return nil, err
		}
		place, lastID = place+1, written
	}
	return m, nil
}

// unlikeHome says how a row 0 looks like an item to fly, or is empty. A script may write no row for home, since PX4 keeps none.
func unlikeHome(it Item) string {
	const noCommand = 0 // Mission Planner writes this when it has no home.
	switch {
	case it.Command != NavWaypoint && it.Command != DoSetHome && it.Command != noCommand:
		return fmt.Sprintf("%s is row 0 and has command %d", it.Name, it.Command)
	case it.Command != NavWaypoint, it.AltitudeM == 0:
		return ""
	case it.Reference == Takeoff, it.Reference == Ground:
		return fmt.Sprintf("%s is row 0 and its frame puts it %v m in the air", it.Name, it.AltitudeM)
	}
	return ""
}

// columnsOf parts a row at tabs, spaces or semicolons, so that a comma can be a
// decimal point. Commas part it only if those leave too few columns.
func columnsOf(row string) []string {
	split := func(separators string) []string {
		return strings.FieldsFunc(row, func(r rune) bool { return strings.ContainsRune(separators, r) })
	}
	if columns := split(" \t\n;\""); strings.Contains(row, "\t") || len(columns) >= 12 {
		return columns
	}
	return split(" \t\n;\",")
}

func readRow(name string, columns []string, mark *decimalMark) (Item, error) {
	var values [12]float64
	if len(columns) != len(values) {
		return Item{}, fmt.Errorf("%s has %d columns; it needs 12, separated by tabs", name, len(columns))
	}
	for c, column := range columns {
		text, ok := mark.plain(strings.TrimSuffix(column, ","))
		if !ok {
			return Item{}, fmt.Errorf("%s, column %d: %.40q %s", name, c+1, column, mixedMarks)
		}
		v, err := strconv.ParseFloat(text, 64)
		if err != nil || math.IsInf(v, 0) {
			return Item{}, fmt.Errorf("%s, column %d: %.40q is not a number written like 12.5", name, c+1, column)
		}
		if c < 4 && (v != math.Trunc(v) || v < 0 || v > math.MaxUint16) {
			return Item{}, fmt.Errorf("%s, column %d: %.40q must be a whole number up to 65535", name, c+1, column)
		}
		values[c] = v
	}
	it := mavlinkItem(name, int(values[0]), int(values[3]), int(values[2]), [7]float64(values[4:11]))
	it.Pauses = values[11] == 0
	return it, nil
}
