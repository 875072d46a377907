package pool

// This file gives a new node the settings of its provider's other nodes.
//
// It copies all of node.json, and then drops what belongs to one machine. A list of what to keep would lose each setting that is added later.

import (
	"os"
	"path/filepath"
	"reflect"

	"github.com/airpact/airpact/internal/base/durable"
	"github.com/airpact/airpact/internal/node"
)

// settings are those that some nodes' folders have between them.
type settings struct {
	config node.Config
	// dirs are those folders, which may hold files that config names.
	dirs []string
}

// readSettings takes each setting from the first folder that has it. The longest retention counts, so any
// other would either lengthen it now, or shorten it once the other nodes have gone.
func readSettings(dirs ...string) settings {
	s := settings{dirs: dirs}
	merged := reflect.ValueOf(&s.config).Elem()
	for _, dir := range dirs {
		config, err := node.ReadConfig(dir)
		if err != nil { // The folder is on its machine, or lost.
			continue
		}
		for i := range merged.NumField() {
			if merged.Field(i).IsZero() {
				merged.Field(i).Set(reflect.ValueOf(*config).Field(i))
			}
		}
		s.config.RetentionDays = max(s.config.RetentionDays, config.RetentionDays)
	}
	s.config.PeerRoutes = nil // Place.configure replaces the rest of what depends on the machine.
	return s
}

// giveTo returns the start of a new node's node.json, and copies the tiles that the others have within their folders.
func (s settings) giveTo(dir string) (*node.Config, error) {
	config := s.config
	paths := []string{config.TerrainDir}
	if config.StreetMap != nil {
		paths = append(paths, config.StreetMap.File)
	}
	for _, path := range paths {
		if err := s.copyWithin(dir, path); err != nil {
			return nil, err
		}
	}
	return &config, nil
}

// copyWithin leaves out a path that no folder here has. The node then refuses to start until its machine has it.
func (s settings) copyWithin(dir, path string) error {
	if !filepath.IsLocal(path) || filepath.Clean(path) == "." {
		return nil
	}
	for _, sibling := range s.dirs {
		from, to := filepath.Join(sibling, path), filepath.Join(dir, path)
		info, err := os.Stat(from)
		if err != nil {
			continue
		}
		if info.IsDir() {
			return os.CopyFS(to, os.DirFS(from))
		}
		return copyFile(from, to)
	}
	return nil
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	if err := durable.MkdirAll(filepath.Dir(to), 0o700); err != nil {
		return err
	}
	return durable.Replace(to, func(file *os.File) error {
		_, err := file.ReadFrom(source)
		return err
	})
}
