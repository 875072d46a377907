package route

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
)

// MAVLink's types of vehicle.
const fixedWing = 1

var rotorcraft = []int{2, 3, 4, 13, 14, 15, 29, 35, 43}

type planItem struct {
	Type, ComplexItemType    string
	DoJumpID                 int
	Command, Frame           *int
	Params, Coordinate       []*float64 // older files keep the last three parameters in Coordinate
	TransectStyleComplexItem struct{ Items []planItem }
}

// readPlan reads a QGroundControl .plan.
func readPlan(text string) (*mission, error) {
	var file struct {
		FileType string
		Mission  struct {
			VehicleType             int
			CruiseSpeed, HoverSpeed *float64
			PlannedHomePosition     []*float64
			Items                   []planItem
		}
	}
	if err := json.Unmarshal([]byte(text), &file); err != nil {
		return nil, fmt.Errorf("is not a valid .plan: %w", err)
	}
	if file.FileType != "Plan" {
		return nil, fmt.Errorf(`has fileType %.40q, not "Plan"`, file.FileType)
	}
	m := &mission{hovers: slices.Contains(rotorcraft, file.Mission.VehicleType)}
	if m.hovers {
		m.speedMS = file.Mission.HoverSpeed
	} else if file.Mission.VehicleType == fixedWing {
		m.speedMS = file.Mission.CruiseSpeed
	}
	if speed := or(m.speedMS, 0); speed < minSpeedMS || speed > maxSpeedMS {
		m.speedMS = nil
	}
	if home := file.Mission.PlannedHomePosition; len(home) == 3 {
		params := sevenParams(append(make([]*float64, 4), home...))
		if err := m.setHome(mavlinkItem("plannedHomePosition", 0, navWaypoint, 0, params)); err != nil {
			return nil, err
		}
	}
	return m, m.addPlanItems("item ", file.Mission.Items)
}

func sevenParams(given []*float64) (params [7]float64) {
	for k := range params {
		params[k] = or(given[k], math.NaN())
	}
	return params
}

func (m *mission) addPlanItems(prefix string, items []planItem) error {
	for k, it := range items {
		name := fmt.Sprint(prefix, k+1)
		params := slices.Concat(it.Params, it.Coordinate)
		switch nested := it.TransectStyleComplexItem.Items; {
		case len(nested) > 0 && prefix == "item ":
			// A survey flies its waypoints, which turn outside its polygon.
			if err := m.addPlanItems(name+".", nested); err != nil {
				return err
			}
		case it.Type == "ComplexItem":
			return fmt.Errorf("%s (%.40q) is saved without its waypoints; upload the mission, download it again and save that", name, it.ComplexItemType)
		case it.Command == nil || it.Frame == nil || len(params) != 7:
			return fmt.Errorf("%s needs a command, a frame and seven parameters", name)
		default:
			m.items = append(m.items, mavlinkItem(name, it.DoJumpID, *it.Command, *it.Frame, sevenParams(params)))
		}
	}
	return nil
}
