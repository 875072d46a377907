package node

// This file runs a node whose keys and settings are given apart from its folder, and cannot be written.
//
// The folder keeps the layout of any node's. So what must outlast a wiped or old data folder, such as the
// newest charter, is still beside that folder and not in it. See journal/read-only-settings.md.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/airpact/airpact/internal/base/durable"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/host"
	"github.com/airpact/airpact/internal/serve/f3548/token"
)

const (
	// FoundFile is a file among read-only settings. It asks for the genesis records that WriteGenesis gives a folder.
	FoundFile = "found"
	// rotatedFile has a rotation for each role, in place of the edits to a node.json that cannot be written.
	rotatedFile = "rotated.json"
)

var (
	// readInPlace are the files that a node reads among its settings.
	readInPlace = []string{ConfigFile, KeyFile, KeyFile + NextSuffix, CertFile, CertKeyFile, token.ServerFile, token.KeyFile}
	// inherited are those that an administrator's commands leave for a new node, which then keeps them up itself.
	inherited = slices.Concat([]string{earlierBookFile, earlierNoticeFile, noticeFile, keyHistoryFile}, access.EndedFiles)

	errFounded = errors.New("the settings no longer ask for a founding")
)

// ReadSettings returns, by name, the files with which to run the node in dir from read-only settings.
// They ask for a founding for as long as dir holds genesis records, and has never run.
func ReadSettings(dir string) (map[string][]byte, error) {
	if _, err := ReadConfig(dir); err != nil {
		return nil, err
	}
	if _, err := ReadCharters(dir); err != nil {
		return nil, fmt.Errorf("%w: run 'airpact init join' first", err)
	}
	files, err := readFiles(dir, slices.Concat(readInPlace, inherited, []string{FirstCharterFile, CharterFile}))
	if err == nil && exists(within(dir, BookDir)) && !exists(within(dir, bookCacheDir)) {
		files[FoundFile] = []byte("once\n")
	}
	return files, err
}

// readFiles leaves out those that are missing.
func readFiles(dir string, names []string) (map[string][]byte, error) {
	files := map[string][]byte{}
	for _, name := range names {
		if content, err := os.ReadFile(within(dir, name)); err == nil {
			files[name] = content
		} else if !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
	}
	return files, nil
}

// exists errs towards yes.
func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, os.ErrNotExist)
}

// given is the path of a file that an administrator gives the node, and that the node need not write.
func (o Options) given(name string) string { return within(o.Settings, name) }

func (o Options) isReadOnly() bool { return o.Settings != o.Dir }

// A rotation counts only while the settings have a credential that it or an earlier one replaced. If they
// have another, an administrator has given a new node.json, which wins as it would in any folder.
type rotation struct {
	Replaces []string `json:"replaces"`
	Hash     string   `json:"hash"`
}

func (o Options) rotations() (map[string]rotation, error) {
	rotations := map[string]rotation{}
	if err := ReadJSON(within(o.Dir, rotatedFile), &rotations); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	return rotations, nil
}

// readConfig returns node.json, with the rotations since it was given.
func (o Options) readConfig() (*Config, error) {
	config, err := ReadConfig(o.Settings)
	if err != nil || !o.isReadOnly() {
		return config, err
	}
	config.Credentials = access.Hashed(config.Credentials)
	rotations, err := o.rotations()
	for role, credential := range config.Credentials.ByRole() {
		if r := rotations[role]; slices.Contains(r.Replaces, *credential) {
			*credential = r.Hash
		}
	}
	return config, err
}

// saveRotation keeps the hash of a role's new credential, for every later start.
func (o Options) saveRotation(role, was, hash string) error {
	if !o.isReadOnly() {
		config, err := ReadConfig(o.Dir)
		if err != nil {
			return err
		}
		*config.Credentials.ByRole()[role] = hash
		return config.Write(o.Dir)
	}
	rotations, err := o.rotations()
	if err != nil {
		return err
	}
	rotations[role] = rotation{append(rotations[role].Replaces, was), hash}
	return WriteJSON(within(o.Dir, rotatedFile), rotations)
}

// isNew reports whether the folder has yet to be filled from the settings. The first charter is written last.
func (o Options) isNew() bool { return !exists(within(o.Dir, FirstCharterFile)) }

// takeCharters copies the settings' charters to the folder, unless that has a later one. Settings are seldom
// renewed, and an old charter in them must not take the node back. A new folder gets what it inherits too.
func (o Options) takeCharters() error {
	if !o.isReadOnly() {
		return nil
	}
	given, err := ReadCharters(o.Settings)
	if err != nil {
		return err
	}
	if o.isNew() {
		files, err := readFiles(o.Settings, inherited)
		for name, content := range files {
			err = errors.Join(err, durable.WriteFile(within(o.Dir, name), content))
		}
		if err != nil {
			return err
		}
		return given.Write(o.Dir)
	}
	switch saved, err := ReadCharters(o.Dir); {
	case err != nil:
		return err
	case !saved.First.Equal(given.First):
		return fmt.Errorf("%s and %s have different first charters: give this node its own folder, or an empty one", o.Dir, o.Settings)
	case saved.Present.Version >= given.Present.Version:
		return nil
	}
	return given.Write(o.Dir)
}

func (o Options) asksForFounding() bool { return o.isReadOnly() && exists(o.given(FoundFile)) }

// awaitFounding gives a new folder its genesis records, and waits until the settings no longer ask for them.
//
// Settings outlast disks. If a node could run while they ask for a founding, then three lost
// disks would found an empty book, with nobody's word. So no node runs until the request has gone.
func (n *node) awaitFounding(ctx context.Context) error {
	if err := n.foundOnce(); err != nil {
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

// foundOnce passes over a folder that has been filled, even if its data has been emptied since, and over data that has run.
func (n *node) foundOnce() error {
	if !n.options.isNew() || exists(n.path(bookCacheDir)) {
		return nil
	}
	charters, err := ReadCharters(n.options.Settings)
	if err != nil {
		return err
	}
	foundIfEmpty := func(dir, group string, first *replica.Roster) error { // An earlier start may have been killed half way.
		if err := replica.Found(dir, group, first); !errors.Is(err, host.ErrHoldsLog) {
			return err
		}
		return nil
	}
	if err := writeGenesis(n.options.Dir, n.config, charters, foundIfEmpty); err != nil {
		return err
	}
	return n.options.takeCharters()
}
