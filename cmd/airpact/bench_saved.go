package main

// This file saves what is slow to make for a large run: its schedule, and its preloaded pool.

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rig/sim"
)

// savedPool is the folder, within a saved preload's, of a local pool.
const savedPool = "pool"

func (f *benchFlags) registerSaved(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.newSchedule, "save-schedule", "", "draw the writes of all parts into this file, and send nothing")
	flags.StringVar(&f.config.Schedule, "schedule", "", "read the writes from this file, which --save-schedule made with the same flags")
	flags.StringVar(&f.newPreload, "save-preload", "", "only preload the pool, and save what a run needs of that in this folder")
	flags.StringVar(&f.config.Preloaded, "preloaded", "", "start from this folder, which --save-preload made with the same flags")
	cmd.MarkFlagsMutuallyExclusive("save-schedule", "schedule")
	cmd.MarkFlagsMutuallyExclusive("save-schedule", "save-preload", "preloaded")
	cmd.MarkFlagsMutuallyExclusive("save-preload", "dir")
	for _, name := range []string{"port", "nodes", "total-nodes", "tls"} { // The saved pool has its own.
		cmd.MarkFlagsMutuallyExclusive("preloaded", name)
	}
}

func (f *benchFlags) validateSaved(scenario string) error {
	schedules, preloads := f.newSchedule+f.config.Schedule != "", f.newPreload+f.config.Preloaded != ""
	switch {
	case scenario == sim.Echo && preloads:
		return errors.New("echo has no pool to preload")
	case scenario != "neighbours" && scenario != "f3548" && scenario != sim.StandardHub:
		return nil
	case schedules || preloads:
		return fmt.Errorf("%s takes no saved schedule or preload", scenario)
	}
	return nil
}

// saveSchedule draws a schedule for the pool that the run would load. That need not be running.
func (f *benchFlags) saveSchedule(cmd *cobra.Command, config sim.Config) error {
	if f.poolFile != "" {
		described, err := client.ReadPool(f.poolFile)
		if err != nil {
			return err
		}
		return sim.SaveSchedule(cmd.Context(), config, described.Providers, f.newSchedule)
	}
	options, err := f.poolOptions(config)
	if err != nil {
		return err
	}
	var providers []client.PoolProvider
	for _, region := range options.Regions {
		providers = append(providers, client.PoolProvider{ID: region.ID, Region: region.Polygon})
	}
	return sim.SaveSchedule(cmd.Context(), config, providers, f.newSchedule)
}

func (f *benchFlags) savePreload(cmd *cobra.Command, config sim.Config) error {
	if err := os.MkdirAll(f.newPreload, 0o700); err != nil {
		return err
	}
	// The pool is saved with no proxies or slow disks. Each run that starts from it adds its own.
	f.local.options.Dir, f.saving = filepath.Join(f.newPreload, savedPool), true
	target, stop, err := f.openTarget(cmd, &config)
	if err != nil {
		return err
	}
	defer stop()
	return sim.SavePreload(cmd.Context(), config, target, f.newPreload)
}

// copySavedPool lays out a local pool as a copy of the saved one.
func (f *benchFlags) copySavedPool(dir string) (*pool.Pool, error) {
	if err := errors.Join(os.MkdirAll(dir, 0o700), os.CopyFS(dir, os.DirFS(filepath.Join(f.config.Preloaded, savedPool)))); err != nil {
		return nil, fmt.Errorf("copy the pool in %s: %w", f.config.Preloaded, err)
	}
	p, err := pool.Open(dir)
	if err != nil {
		return nil, err
	}
	if f.binary != "" {
		p.Binary = f.binary
	}
	for _, n := range p.Nodes { // By the marks of an earlier run in this folder, every disk would have been put back.
		err = errors.Join(err, node.RemoveMarks(n.Dir))
	}
	return p, err
}
