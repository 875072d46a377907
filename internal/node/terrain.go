package node

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/airpact/airpact/internal/rules/heights"
)

// terrain reads the elevation tiles that the configuration of the node in dir names. It is nil if there are none.
func (c *Config) terrain(dir string) (*heights.Terrain, error) {
	tiles := c.TerrainDir
	if tiles == "" {
		return nil, nil
	} else if !filepath.IsAbs(tiles) {
		tiles = filepath.Join(dir, tiles)
	}
	terrain, err := heights.OpenTerrain(tiles, *cmp.Or(c.TerrainErrorM, new(float64(heights.DefaultTerrainErrorM))))
	if err != nil {
		return nil, fmt.Errorf("terrain_dir in %s: %w", ConfigFile, err)
	}
	return terrain, nil
}
