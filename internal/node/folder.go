package node

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/gofrs/flock"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/durable"
	"github.com/airpact/airpact/internal/base/outlines"
	"github.com/airpact/airpact/internal/provider/shipping"
	"github.com/airpact/airpact/internal/replica/disk"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/serve/console"
)

// The names in a node's folder.
const (
	ConfigFile       = "node.json"
	KeyFile          = "node.key"
	FirstCharterFile = "first-charter.json"    // where every replica's index starts
	CharterFile      = "charter.json"          // the newest that the node has seen, if amended
	changesDir       = "charter-changes"       // the signed steps to it, for peers that missed them
	standingFile     = "charter-standing.json" // how much of it is certified
	DataDir          = "data"                  // all durable state
	IndexDir         = DataDir + "/index"
	BookDir          = DataDir + "/book"
	HistoryDir       = DataDir + "/history"
	bookCacheDir     = DataDir + "/book-cache"
	reportsDir       = DataDir + "/reports"
	earlierBookFile  = "replaces-a-book"
	lockFile         = "node.pid"
)

// ConfigFormat is the version of node.json that this program reads and writes.
const ConfigFormat = 1

// Config is a node's node.json. It holds secrets.
type Config struct {
	Format   int    `json:"format"`
	Name     string `json:"name"`
	Provider string `json:"provider"`
	// ListenAPI and ListenPeers are host:port. The charter says how others reach them.
	ListenAPI   string `json:"listen_api"`
	ListenPeers string `json:"listen_peers"`
	// TLSCert and TLSKey are PEM files for the API, absolute or within the
	// node's folder. Without them ListenAPI must be on loopback.
	TLSCert string `json:"tls_cert,omitempty"`
	TLSKey  string `json:"tls_key,omitempty"`
	// Zone names the machines that may all fail with this one, by an id that means the same to every
	// provider. The pool spreads its seats over zones. See journal/zones.md.
	Zone string `json:"zone,omitempty"`
	// PeerRoutes gives, by a peer's name, an address to dial instead of the charter's.
	PeerRoutes map[string]string `json:"peer_routes,omitempty"`
	// RetentionDays is how long closed flights' records are kept; by default 30.
	RetentionDays uint16 `json:"retention_days,omitempty"`
	// TerrainDir is a folder of elevation tiles, absolute or within the node's
	// folder, and TerrainErrorM is how far the ground may be from them; by default
	// 10. Give all of a provider's nodes the same, so that they make the same volumes.
	//
	// It lets a height above the ground be placed with no elevation in the request. It is off because
	// the program ships no tiles. Set it where operators fly by the ground. The sky that it saves
	// was not measured. See journal/route-containment.md.
	TerrainDir    string   `json:"terrain_dir,omitempty"`
	TerrainErrorM *float64 `json:"terrain_error_m,omitempty"`
	// StreetMap names a server of tiles for the console to show under the airspace. It is off
	// because that server learns where dispatchers look. Set it to one that you trust, or to a file
	// of tiles. It gains only a background, which was not measured. See journal/console-dispatch.md.
	StreetMap *console.Streets `json:"street_map,omitempty"`
	// Backup names the store to which the node ships its book. With it, a provider that loses every disk loses at most 10 s of
	// records. It is off because only the provider has a store and a key: set it in any pool that matters. See journal/shipped-backups.md.
	Backup *shipping.Settings `json:"backup,omitempty"`
	// Founders are the nodes that the provider started with: its book's first
	// roster. The list is the same at all of its nodes, for the life of the book.
	Founders []string `json:"founders"`
	// Secret keys the provider's reservation ids and fingerprints. It is the
	// same at all of a provider's nodes, for life. So are Credentials, which are kept
	// as hashes. After a rotation, the node puts the new one's here. The book checks both.
	Secret      []byte                 `json:"secret"`
	Credentials client.PoolCredentials `json:"credentials"`
}

// ReadConfig reads the node.json in a node's folder.
func ReadConfig(dir string) (*Config, error) {
	var config Config
	err := ReadJSON(filepath.Join(dir, ConfigFile), &config)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil, fmt.Errorf("%s is not a node's folder: it has no %s ('airpact up' and 'airpact init' make such folders)", dir, ConfigFile)
	case err != nil:
		return nil, err
	case config.Format != ConfigFormat:
		return nil, fmt.Errorf("%s in %s has format %d; this release reads format %d", ConfigFile, dir, config.Format, ConfigFormat)
	}
	return &config, nil
}

// Write saves the configuration in a node's folder.
func (c *Config) Write(dir string) error {
	return WriteJSON(filepath.Join(dir, ConfigFile), c)
}

// ReadJSON decodes a file, and refuses fields that v lacks.
func ReadJSON(path string, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := cmp.Or(decoder.Decode(v), outlines.Check(data)); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

// WriteJSON replaces a file atomically with one that only its owner may read.
func WriteJSON(path string, v any) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(data, '\n'))
}

// Lock claims a file for this process, and writes the process's id in it. It
// waits a moment for a holder that is exiting.
func Lock(path string) (unlock func(), err error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	lock := flock.New(path)
	if _, err := lock.TryLockContext(ctx, 10*time.Millisecond); errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("the folder %s is in use by process %d: stop it first, or choose another folder", filepath.Dir(path), readPID(path))
	} else if err != nil {
		return nil, err
	}
	if err := os.WriteFile(path, []byte(strconv.Itoa(os.Getpid())+"\n"), 0o600); err != nil && !isFull(err) {
		return nil, errors.Join(err, lock.Unlock())
	}
	return func() { _ = lock.Unlock() }, nil
}

// RunningPID returns the id of the process that runs the node in dir, or 0.
func RunningPID(dir string) int {
	lock := flock.New(filepath.Join(dir, lockFile))
	if free, err := lock.TryRLock(); free || err != nil {
		_ = lock.Unlock()
		return 0
	}
	return readPID(lock.Path())
}

func readPID(path string) int {
	data, _ := os.ReadFile(path)
	pid, _ := strconv.Atoi(string(bytes.TrimSpace(data)))
	return pid
}

// ReadCharter reads and validates a charter file.
func ReadCharter(path string) (*charter.Charter, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	c, err := charter.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return c, nil
}

// Charters are what a node needs to take part in a pool. They hold no secret.
type Charters struct {
	First   *charter.Charter `json:"first"`
	Present *charter.Charter `json:"present"`
}

// ReadCharters reads the first charter and the newest known one from a folder.
func ReadCharters(dir string) (Charters, error) {
	first, err := ReadCharter(filepath.Join(dir, FirstCharterFile))
	if err != nil {
		return Charters{}, err
	}
	present, err := ReadCharter(filepath.Join(dir, CharterFile))
	if errors.Is(err, os.ErrNotExist) {
		return Charters{first, first}, nil
	}
	return Charters{first, present}, err
}

// Write saves the charters in a folder.
func (c Charters) Write(dir string) error {
	if c.Present.Version > c.First.Version {
		if err := WriteJSON(filepath.Join(dir, CharterFile), c.Present); err != nil {
			return err
		}
	}
	return WriteJSON(filepath.Join(dir, FirstCharterFile), c.First)
}

// RemoveMarks forgets, as a reboot would, the proof that the disk of the node in
// dir is current.
func RemoveMarks(dir string) error {
	return errors.Join(disk.RemoveMark(filepath.Join(dir, IndexDir)), disk.RemoveMark(filepath.Join(dir, BookDir)))
}

func (n *node) path(name string) string { return within(n.options.Dir, name) }

func within(dir, name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(dir, name)
}

// CopyMarks gives the node in dir the marks of the one in from. It is for fault runs.
func CopyMarks(dir, from string) (err error) {
	for _, log := range []string{IndexDir, BookDir} {
		err = errors.Join(err, disk.CopyMark(filepath.Join(dir, log), filepath.Join(from, log)))
	}
	return err
}

// SetAside empties the folder of a log that is being replaced, and keeps its files beside it.
func SetAside(dir string) error {
	return disk.SetAside(vfs.Default, dir, fmt.Sprintf("%s.replaced-%d", dir, time.Now().UnixMicro()))
}
