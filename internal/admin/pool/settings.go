package pool

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

// SettingsFiles are the names that a node's read-only settings may have. The chart in deploy mounts these.
var SettingsFiles = []string{
	node.ConfigFile, node.KeyFile, node.KeyFile + node.NextSuffix, node.CertFile, node.CertKeyFile,
	node.FirstCharterFile, node.CharterFile, token.ServerFile, token.KeyFile, node.FoundFile,
}

// Settings returns, by name, the files for 'airpact node --settings'. They ask for
// a founding for as long as the node's folder here holds the genesis records from Join.
func (m *Member) Settings(name string) (map[string][]byte, error) {
	dir, files := m.NodeDir(name), map[string][]byte{}
	if _, err := node.ReadConfig(dir); err != nil {
		return nil, err
	}
	if _, err := node.ReadCharters(dir); err != nil {
		return nil, fmt.Errorf("%w: run 'airpact init join' first", err)
	}
	for _, file := range SettingsFiles {
		content, err := os.ReadFile(filepath.Join(dir, file))
		if err == nil {
			files[file] = content
		} else if !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
	}
	if node.HoldsOnlyGenesis(dir) {
		files[node.FoundFile] = []byte("once\n")
	}
	return files, nil
}
