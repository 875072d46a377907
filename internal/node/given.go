package node

// This file runs a node whose keys and settings are given apart from its folder, and cannot be written.
//
// The folder keeps the layout of any node's. So what must outlast a wiped or old data folder, such as the
// newest charter, is still beside that folder and not in it. See journal/read-only-settings.md.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/airpact/airpact/internal/base/durable"
)

const (
	// FoundFile is a file among read-only settings. It asks for the genesis records that WriteGenesis gives a folder.
	FoundFile = "found"
	// foundedFile says that the folder has been given those records.
	foundedFile = "founded"
	// rotatedFile has a rotation for each role, in place of the edits to a node.json that cannot be written.
	rotatedFile = "rotated.json"
)

var errFounded = errors.New("the settings no longer ask for a founding")

// given is the path of a file that an administrator gives the node, and that the node need not write.
func (o Options) given(name string) string { return within(o.Settings, name) }

func (o Options) readOnly() bool { return o.Settings != o.Dir }

// readConfig returns node.json, with the overrides and the rotations since it was given.
func (o Options) readConfig() (*Config, error) {
	config, err := o.givenConfig()
	if err != nil || !o.readOnly() {
		return config, err
	}
	rotations, err := o.rotations()
	for role, credential := range config.Credentials.ByRole() {
		if r := rotations[role]; slices.Contains(r.Replaces, fingerprint(*credential)) {
			*credential = r.Hash
		}
	}
	return config, err
}

func (o Options) givenConfig() (*Config, error) {
	config, err := ReadConfig(o.Settings)
	if err != nil || o.Override == "" {
		return config, err
	}
	identity := func() string {
		return fmt.Sprintf("%#v", []any{config.Format, config.Name, config.Provider, config.Founders, config.Secret, config.Credentials})
	}
	was := identity()
	if err := decodeJSON([]byte(o.Override), config); err != nil {
		return nil, fmt.Errorf("--override: %w", err)
	}
	if identity() != was {
		return nil, errors.New("--override cannot change format, name, provider, founders, secret or credentials")
	}
	return config, nil
}

// A rotation counts only while the settings have a credential that it or an earlier one replaced. If they
// have another, an administrator has given a new node.json, which wins as it would in any folder.
type rotation struct {
	Replaces []string `json:"replaces"`
	Hash     string   `json:"hash"`
}

func fingerprint(credential string) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(credential)))
}

func (o Options) rotations() (map[string]rotation, error) {
	rotations := map[string]rotation{}
	if err := ReadJSON(filepath.Join(o.Dir, rotatedFile), &rotations); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	return rotations, nil
}

// saveRotation keeps the hash of a role's new credential, for every later start.
func (o Options) saveRotation(role, hash string) error {
	config, err := ReadConfig(o.Settings)
	if err != nil {
		return err
	}
	credential := config.Credentials.ByRole()[role]
	if !o.readOnly() {
		*credential = hash
		return config.Write(o.Dir)
	}
	rotations, err := o.rotations()
	if err != nil {
		return err
	}
	rotations[role] = rotation{slices.Compact(append(rotations[role].Replaces, fingerprint(*credential))), hash}
	return WriteJSON(filepath.Join(o.Dir, rotatedFile), rotations)
}

// takeCharters copies the settings' charters to the folder, unless that has a later one.
// Settings are seldom renewed, and an old charter in them must not take the node back.
func (o Options) takeCharters() error {
	if !o.readOnly() {
		return nil
	}
	given, err := ReadCharters(o.Settings)
	if err != nil {
		return err
	}
	switch saved, err := ReadCharters(o.Dir); {
	case errors.Is(err, os.ErrNotExist):
	case err != nil:
		return err
	case !saved.First.Equal(given.First):
		return fmt.Errorf("%s and %s have different first charters: give this node its own folder, or an empty one", o.Dir, o.Settings)
	case saved.Present.Version >= given.Present.Version:
		return nil
	}
	return given.Write(o.Dir)
}

func (o Options) asksForFounding() bool {
	_, err := os.Stat(o.given(FoundFile))
	return o.readOnly() && err == nil
}

// awaitFounding gives a new folder its genesis records, and waits until the settings no longer ask for them.
//
// Settings outlast disks. If a node could run while they ask for a founding, then three lost
// disks would found an empty book, with nobody's word. So no node runs until the request has gone.
func (n *node) awaitFounding(ctx context.Context) error {
	if err := n.options.foundOnce(); err != nil {
		return err
	}
	why := "the file " + FoundFile + " to leave its settings"
	n.log.Warn("waiting for " + why)
	return n.standBy(ctx, why, nil, func() error {
		if n.options.asksForFounding() {
			return nil
		}
		return errFounded
	})
}

// foundOnce passes over a folder that has run, even if its data has been emptied since.
func (o Options) foundOnce() error {
	for _, sign := range []string{foundedFile, FirstCharterFile, bookCacheDir} {
		if _, err := os.Stat(filepath.Join(o.Dir, sign)); !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	config, err := ReadConfig(o.Settings)
	if err != nil {
		return err
	}
	charters, err := ReadCharters(o.Settings)
	if err != nil {
		return err
	}
	if err := writeGenesis(o.Dir, config, charters); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(o.Dir, foundedFile), nil)
}

// HoldsOnlyGenesis reports whether a node's folder has its genesis records, and has never run.
func HoldsOnlyGenesis(dir string) bool {
	_, noBook := os.Stat(filepath.Join(dir, BookDir))
	_, noCache := os.Stat(filepath.Join(dir, bookCacheDir))
	return noBook == nil && errors.Is(noCache, os.ErrNotExist)
}
