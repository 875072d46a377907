package effort

// Tests draw from fixed seeds, so that a run fails only if the code has changed. AIRPACT_FIRST_SEED
// starts a search at other seeds, as '.ci/run search' does. Whatever fails in a search is saved under
// the package's testdata, and is a part of every run once it is committed.

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	_ "pgregory.net/rapid" // It defines the flag that init sets, and saves and replays its own failures.
)

// Importing this package is what fixes rapid's seed. RAPID_SEED and -rapid.seed still override it.
func init() {
	if err := flag.Set("rapid.seed", cmp.Or(os.Getenv("RAPID_SEED"), os.Getenv("AIRPACT_FIRST_SEED"), "1")); err != nil {
		panic(err)
	}
}

// Replaying reports whether AIRPACT_SEED names the one seed to run.
func Replaying() bool { return os.Getenv("AIRPACT_SEED") != "" }

// EachSeed runs a subtest for count seeds in a row, and for each that a search has found.
func EachSeed(t *testing.T, count uint64, run func(t *testing.T, seed uint64)) {
	found, searchFrom := filepath.Join("testdata", "seeds", t.Name()), os.Getenv("AIRPACT_FIRST_SEED")
	seeds := []string{os.Getenv("AIRPACT_SEED")}
	if !Replaying() {
		text, err := os.ReadFile(found)
		if !errors.Is(err, fs.ErrNotExist) {
			require.NoError(t, err)
		}
		seeds = strings.Fields(string(text))
		for i := range count {
			seeds = append(seeds, fmt.Sprint(parseSeed(t, cmp.Or(searchFrom, "1"))+i))
		}
	}
	for _, seed := range seeds {
		t.Run(seed, func(t *testing.T) {
			t.Cleanup(func() {
				if t.Failed() && searchFrom != "" {
					require.NoError(t, keepSeed(found, seed))
				}
			})
			run(t, parseSeed(t, seed))
		})
	}
}

// InParts runs each seed below count, shared among parallel subtests, so that a long test ends with the others.
func InParts(t *testing.T, count uint64, run func(t *testing.T, seed uint64)) {
	const seedsInAPart = 100
	for first := uint64(0); first < count; first += seedsInAPart {
		t.Run(fmt.Sprint("from ", first), func(t *testing.T) {
			t.Parallel()
			for seed := first; seed < min(count, first+seedsInAPart); seed++ {
				run(t, seed)
			}
		})
	}
}

func parseSeed(t *testing.T, text string) uint64 {
	seed, err := strconv.ParseUint(text, 10, 64)
	require.NoError(t, err)
	return seed
}

func keepSeed(path, seed string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, seed)
	return errors.Join(err, file.Close())
}
