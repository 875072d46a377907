package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFilesNameChoosesAMissionsFormat(t *testing.T) {
	for name, format := range map[string]string{"f-1.fence.waypoints": "fence", "fence.waypoints": "waypoints", "MAP.KML": "kml", "notes.txt": "plan", "": "plan"} {
		require.Equal(t, format, formatOfName(name), name)
	}
}
