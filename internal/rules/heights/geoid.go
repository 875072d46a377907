// This file places sea level, by the EGM96 geoid.

package heights

import (
	"bytes"
	_ "embed"
	"image"
	"image/png"
	"math"
	"sync"
)

// GeoidErrorM is allowed for the difference between the built-in sea level and an
// aircraft's. Interpolating this grid differs from the full model by at most
// 1.2 m, and by 4 cm on average. The rest is for the model itself.
const GeoidErrorM = 2

const (
	nodesPerDegree = 4
	// maxGeoidNodes bounds the work for one outline. A larger one gets the range of the whole Earth.
	maxGeoidNodes               = 4096
	lowestGeoidM, highestGeoidM = -107, 86
)

// egm96 is the 15-minute grid of the Earth Gravitational Model 1996, by the US
// National Geospatial-Intelligence Agency and NASA, which is in the public domain.
// It was taken from PROJ's egm96_15.gtx. By GeographicLib's figures, interpolating
// this grid differs from the full model by 4 cm on average, and by 1.2 m at worst.
// It is a 16-bit grey image of 1,440 by 721 nodes, from 180° west and 90° north.
// A value is the height of sea level plus 110 m, in decimetres.
//
//go:embed egm96.png
var egm96 []byte

var geoidGrid = sync.OnceValue(func() *image.Gray16 {
	grid, err := png.Decode(bytes.NewReader(egm96))
	if err != nil {
		panic("the built-in geoid cannot be read: " + err.Error())
	}
	return grid.(*image.Gray16)
})

// geoidAt interpolates between the four nodes round a column and a row.
func geoidAt(x, y float64) float64 {
	grid := geoidGrid()
	column, row := math.Floor(x), math.Floor(y)
	node := func(right, down int) float64 {
		width, height := grid.Rect.Dx(), grid.Rect.Dy()
		return float64(grid.Gray16At((int(column)+right+width)%width, max(0, min(int(row)+down, height-1))).Y)/10 - 110
	}
	between := func(a, b, share float64) float64 { return a + share*(b-a) }
	return between(between(node(0, 0), node(1, 0), x-column), between(node(0, 1), node(1, 1), x-column), y-row)
}

// SeaAround bounds the built-in sea level, in whole metres, by the four nodes round a point that is given in steps of a degree.
// It uses only integers, so every processor gets the same answer.
func SeaAround(lng, lat, stepsPerDegree int) (lowM, highM int) {
	grid := geoidGrid()
	width, height := grid.Rect.Dx(), grid.Rect.Dy()
	column := (lng + 180*stepsPerDegree) * nodesPerDegree / stepsPerDegree
	row := (90*stepsPerDegree - lat) * nodesPerDegree / stepsPerDegree
	lowM, highM = math.MaxInt, math.MinInt
	for n := range 4 {
		m := int(grid.Gray16At((column+n%2)%width, min(row+n/2, height-1)).Y)/10 - 110
		lowM, highM = min(lowM, m), max(highM, m+1)
	}
	return lowM, highM
}

// geoidUnder looks at the box's corners, and where the grid's lines cross its
// edges and each other, since the extremes of such a surface are among those.
func geoidUnder(b bounds) Level {
	left, right := (b.west+180)*nodesPerDegree, (b.east+180)*nodesPerDegree
	top, bottom := (90-b.north)*nodesPerDegree, (90-b.south)*nodesPerDegree
	if (right-left+2)*(bottom-top+2) > maxGeoidNodes {
		return Level{lowestGeoidM, highestGeoidM, GeoidErrorM}
	}
	level := Level{math.Inf(1), math.Inf(-1), GeoidErrorM}
	for y := math.Floor(top); y <= math.Ceil(bottom); y++ {
		for x := math.Floor(left); x <= math.Ceil(right); x++ {
			m := geoidAt(max(left, min(x, right)), max(top, min(y, bottom)))
			level.LowM, level.HighM = min(level.LowM, m), max(level.HighM, m)
		}
	}
	return level
}
