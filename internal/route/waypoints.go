package route

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// readWaypoints reads a Mission Planner .waypoints. Its columns are index,
// current, frame, command, seven parameters and autocontinue.
func readWaypoints(text string) (*mission, error) {
	m := &mission{}
	version, rows := "", 0
	for k, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), "\n") {
		name, columns := fmt.Sprint("line ", k+1), strings.Fields(line)
		if len(columns) == 0 || strings.HasPrefix(columns[0], "#") {
			continue
		}
		if version == "" {
			if version = strings.Join(columns, " "); version != "QGC WPL 110" && version != "QGC WPL 120" {
				return nil, fmt.Errorf(`%s must be "QGC WPL 110" or "QGC WPL 120"`, name)
			}
			continue
		}
		it, err := readRow(name, columns)
		if err != nil {
			return nil, err
		}
		if rows++; len(m.items) > 0 && it.id <= m.items[len(m.items)-1].id {
			return nil, fmt.Errorf("%s has index %d, which is out of order", name, it.id)
		}
		if rows > 1 || it.id != 0 || version != "QGC WPL 110" {
			m.items = append(m.items, it)
		} else if err := m.setHome(it); err != nil {
			return nil, err
		}
	}
	return m, nil
}

func readRow(name string, columns []string) (item, error) {
	var values [12]float64
	if len(columns) != len(values) {
		return item{}, fmt.Errorf("%s has %d columns; it needs 12, separated by tabs", name, len(columns))
	}
	for c, column := range columns {
		v, err := strconv.ParseFloat(column, 64)
		if err != nil || math.IsInf(v, 0) {
			return item{}, fmt.Errorf("%s, column %d: %.40q is not a number written like 12.5", name, c+1, column)
		}
		if c < 4 && (v != math.Trunc(v) || v < 0 || v > math.MaxUint16) {
			return item{}, fmt.Errorf("%s, column %d: %.40q must be a whole number up to 65535", name, c+1, column)
		}
		values[c] = v
	}
	return mavlinkItem(name, int(values[0]), int(values[3]), int(values[2]), [7]float64(values[4:11])), nil
}
