package node

import (
	"cmp"
	"fmt"

	"github.com/airpact/airpact/internal/rules/heights"
)

// terrain reads the elevation tiles that the configuration of the node in dir names. It is nil if there are none.
func (c *Config) terrain(dir string) (*heights.Terrain, error) {
	if c.TerrainDir == "" {
		return nil, nil
	}
	terrain, err := heights.OpenTerrain(within(dir, c.TerrainDir), *cmp.Or(c.TerrainErrorM, new(float64(heights.DefaultTerrainErrorM))))
	if err != nil {
		return nil, fmt.Errorf("terrain_dir in %s: %w", ConfigFile, err)
	}
	return terrain, nil
}
