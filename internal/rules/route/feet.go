// This file allows for a home whose height may be in feet.
//
// Mission Planner saves home's height in the unit that it shows, and all other heights in metres. So ground
// at 400 m may be written 1312, and nothing in the file says so. Unless the ground tells which, both are reserved.

package route

import (
	"fmt"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
)

const footM = 0.3048

// planEachReading plans a flight that has not begun, for each unit that its home's height may be in.
func planEachReading(fresh *flight, cut slicing) (Flight, error) {
	if fresh.becomesMission() {
		return planAsMission(fresh, cut)
	}
	inMetres, inFeet, m := *fresh, *fresh, *fresh.mission
	first, err := inMetres.plan(cut)
	if err != nil || !m.IsTable || inMetres.fileHome != believed {
		return first, err
	}
	writtenM := *m.HomeElevationM
	m.HomeElevationM, inFeet.mission = new(writtenM*footM), &m
	second, err := inFeet.plan(cut)
	if inFeet.fileHome == offTheGround {
		return first, nil
	}
	if err == nil {
		first.Plan, err = geo.NewPlan(interleave(first.Plan.Volumes(), second.Plan.Volumes()))
	}
	if err != nil {
		why := fmt.Sprintf("the file's home, at %.0f, may be in metres or feet; give the take-off's true height above sea level", writtenM)
		return Flight{}, &Missing{Needs: []Need{{string(heights.NoTakeoff), why}}}
	}
	return first, nil
}

// interleave keeps two lists in the order in which they are flown. It begins and ends as the first does, since those are the plan's pads.
func interleave(first, second []geo.Volume) (all []geo.Volume) {
	last := len(first) - 1
	for _, v := range first[:last] {
		all = append(all, v)
		if len(second) > 0 {
			all, second = append(all, second[0]), second[1:]
		}
	}
	return slices.Concat(all, second, first[last:])
}
