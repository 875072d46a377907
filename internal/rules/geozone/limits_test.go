package geozone

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func listOf(count int, item string) string {
	return "[" + strings.Repeat(item+",", count-1) + item + "]"
}

func nullMembers(count int) string {
	members := make([]string, count)
	for i := range members {
		members[i] = fmt.Sprintf(`"k%d": null`, i)
	}
	return strings.Join(members, ",")
}

func TestAFileThatWouldTakeTooMuchIsRefusedBeforeItDoes(t *testing.T) {
	zeros := listOf(2_000_000, "0")
	circles := func(count int) string {
		return `"type": "GeometryCollection", "geometries": ` + listOf(count, `{"type": "Circle", "center": [1, 1], "radius": 5}`)
	}
	for name, c := range map[string]struct{ zone, why string }{
		"numbers where rings belong":   {feature(`"type": "Polygon", "coordinates": `+zeros, low, ""), "over 200000 items, at /features/0/geometry/coordinates"},
		"numbers where periods belong": {feature(square, low, `, "applicability": `+zeros), "over 200000 items"},
		"numbers for a name":           {feature(square, low, `, "name": `+zeros), "over 200000 items"},
		"a layer of many members":      {feature(circles(10), nullMembers(100_000), ""), "over 1000 members"},
		"a long unit that many share":  {feature(circles(4000), `"uom": "M`+strings.Repeat(" ", 1<<20)+`"`, ""), "unfolds into over"},
		"many outlines":                {feature(circles(80_000), low, ""), "split it"},
		"long edges":                   {feature(`"type": "Polygon", "coordinates": [`+listOf(100, "[0, 0], [100, 1], [0, 2], [100, 3]")+`]`, low, ""), "split it"},
	} {
		t.Run(name, func(t *testing.T) {
			content := []byte(collection(c.zone))
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, err := Read(content, valley, today)
			runtime.ReadMemStats(&after)
			require.ErrorContains(t, err, c.why)
			require.Less(t, (after.TotalAlloc-before.TotalAlloc)>>20, uint64(100), "MiB")
		})
	}
}
