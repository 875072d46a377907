package sim

// This file saves what a part knows of a pool that it has preloaded, so that any number of
// runs can start from a copy of that pool's folders.

import (
	"bufio"
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/check"
	"github.com/airpact/airpact/internal/rig/sim/sender"
)

const (
	// preloadLasts is how far ahead a saved preload's flights are booked.
	preloadLasts = 7 * 24 * time.Hour
	// preloadProbes is how many of its flights are read back, to see that the pool is as it was saved.
	preloadProbes = 200
)

// savedPreload is one part's file. Its fields are exported for gob.
type savedPreload struct {
	// For has all that the run must share with the one that saved it.
	For     string
	Terms   terms
	Flights []savedFlight // those that were cleared
	History []byte        // from check.History.SaveWrites
}

type savedFlight struct {
	Number, Volumes int
	Token           string
}

func (c Config) preloadFile(dir string) string {
	return filepath.Join(dir, fmt.Sprintf("part-%d-of-%d", c.Part+1, c.Parts))
}

func (c Config) preloadFor(providers []client.PoolProvider) string {
	return fmt.Sprintf("%s, with %g queries a second and %d subscriptions, bare %t, issued %t",
		c.scheduleFor(providers), c.QueriesPerS, c.Subscriptions, c.Bare, c.Issued)
}

// SavePreload preloads an empty pool, judges those answers, and saves this part's record in dir, for Config.Preloaded.
func SavePreload(ctx context.Context, config Config, target Target, dir string) error {
	if err := requireEmpty(ctx, config, target.Providers); err != nil {
		return err
	}
	parts, err := meet(ctx, config, target.Meet)
	if err != nil {
		return err
	}
	defer parts.leave()
	offered := newTerms(config)
	offered.First = offered.First.Add(preloadLasts)
	agreed, err := parts.agree(ctx, config, offered)
	if err != nil {
		return err
	}
	recorder := check.NewRecorder()
	l, err := newLoad(ctx, config, agreed, target.Providers, recorder)
	if err != nil {
		return err
	}
	defer l.close()
	wr, err := l.fill(ctx, target.Providers)
	if err != nil {
		return err
	}
	if _, err := parts.commonTime(ctx, "preloaded"); err != nil { // That measures how far their clocks differ.
		return err
	}
	var writes, whole bytes.Buffer
	if err := recorder.History().SaveWrites(&writes); err != nil {
		return err
	}
	if report, err := judge(ctx, config, parts, recorder); err != nil {
		return err
	} else if !report.OK() {
		return fmt.Errorf("the pool gave wrong answers: %v", report)
	}
	saved := savedPreload{For: config.preloadFor(target.Providers), Terms: agreed, History: writes.Bytes()}
	for number := range wr.byNumber {
		if f := &wr.byNumber[number]; f.token != "" {
			saved.Flights = append(saved.Flights, savedFlight{number, f.volumes, f.token})
		}
	}
	if err := gob.NewEncoder(&whole).Encode(saved); err != nil {
		return err
	}
	config.sayf("saved a preload for --seed %d, which is good for %v", config.Seed, preloadLasts)
	return renameio.WriteFile(config.preloadFile(dir), whole.Bytes(), 0o644)
}

func readPreload(c Config, providers []client.PoolProvider) (*savedPreload, error) {
	path := c.preloadFile(c.Preloaded)
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	saved := new(savedPreload)
	if err := gob.NewDecoder(bufio.NewReader(file)).Decode(saved); err != nil {
		return nil, fmt.Errorf("%s is not a saved preload: %w", path, err)
	}
	if want := c.preloadFor(providers); saved.For != want {
		return nil, fmt.Errorf("%s was saved for %q, and this run is %q", path, saved.For, want)
	}
	if saved.Terms.First.Before(newTerms(c).First) {
		return nil, fmt.Errorf("the flights of %s depart from %v, which is too soon: save a new preload", path, saved.Terms.First)
	}
	return saved, nil
}

// restore takes a saved preload in place of sending one.
func (wr *writer) restore(ctx context.Context, saved *savedPreload) error {
	history, err := check.Load(bytes.NewReader(saved.History))
	if err != nil {
		return err
	}
	wr.recorder.Recall(history)
	for _, f := range saved.Flights {
		wr.holdVersion(&wr.byNumber[f.Number], f.Token, f.Volumes)
	}
	probes := min(preloadProbes, len(saved.Flights))
	return inParallel(ctx, probes, func(ctx context.Context, i int) error {
		f := &wr.byNumber[saved.Flights[i*len(saved.Flights)/probes].Number]
		var token string
		_, err := f.account.sendWrites.Do(ctx, sender.Request{Method: http.MethodGet, Path: "/v1/flights/" + f.id, TakesCompact: true},
			func(_ int, answer []byte) { token = string(quotedAfter(wr.afterVolumes(answer), `"token":"`)) })
		if err == nil && token != f.token {
			return fmt.Errorf("flight %s is not as it was saved: start the pool from a fresh copy of its saved folders", f.id)
		}
		return err
	})
}
