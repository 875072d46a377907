package issuers

// A node that restarts while an issuer is down could judge none of its tokens, and their bearers could not
// even end their flights. So each reading is saved, and stands in until the next one succeeds.

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/base/durable"
)

// savedSet is the file with one set's last reading.
type savedSet struct {
	mu sync.Mutex
	// path is empty if nothing is to be saved.
	path string
}

type savedReading struct {
	Read time.Time      `json:"read"`
	Keys []publishedKey `json:"keys"`
}

func newSavedSet(stem, setURL string) *savedSet {
	if stem == "" {
		return new(savedSet)
	}
	sum := sha256.Sum256([]byte(setURL))
	return &savedSet{path: fmt.Sprintf("%s-%x.json", stem, sum[:16])}
}

// save replaces the file. If it cannot, it removes the file, which may have a key that has since been withdrawn.
func (f *savedSet) save(k *known) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.path == "" {
		return nil
	}
	text, err := json.Marshal(savedReading{k.read, slices.Collect(maps.Keys(k.published))})
	if err == nil {
		err = durable.WriteFile(f.path, text)
	}
	if err != nil {
		return errors.Join(err, durable.Remove(f.path))
	}
	return nil
}

// load returns no keys if the file is missing or damaged, or if its age is unknown because the clock has gone back.
func (f *savedSet) load() *known {
	f.mu.Lock()
	defer f.mu.Unlock()
	var saved savedReading
	text, err := os.ReadFile(f.path)
	if err != nil || json.Unmarshal(text, &saved) != nil || time.Until(saved.Read) > refresh {
		return new(known)
	}
	k := &known{published: keyring{}, read: saved.Read}
	for _, key := range saved.Keys {
		k.published.add(key)
	}
	return k
}

// close returns once nothing more will be written.
func (f *savedSet) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.path = ""
}
