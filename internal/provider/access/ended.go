package access

// This file carries what nodes' folders say of ended access (aside.go, revocations.go) into the folders that replace them.

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"

	"github.com/airpact/airpact/internal/base/durable"
)

// Ended is the revocations and suspensions that some folders list. The zero value has none.
type Ended struct {
	revoked   []string
	suspended map[string]uint64
}

// ReadEnded reads nodes' folders. One that is missing lists nothing.
func ReadEnded(folders ...string) (Ended, error) {
	ended := Ended{suspended: map[string]uint64{}}
	for _, folder := range folders {
		var a aside
		revocations, err := OpenRevocations(folder)
		if err := errors.Join(err, a.open(folder, nil, slog.New(slog.DiscardHandler))); err != nil {
			return Ended{}, err
		}
		ended.revoked = slices.AppendSeq(ended.revoked, maps.Keys(revocations.known().stages))
		if a.doubted { // A damaged list could suspend the wrong operator.
			continue
		}
		for name, revision := range a.suspended {
			ended.suspended[name] = max(ended.suspended[name], revision)
		}
	}
	return ended, nil
}

// EndedFiles are those that Ended.Write may leave.
var EndedFiles = []string{revokedFile, suspendedFile, suspendedSumFile}

// Write gives them to the folder of a node that has yet to start.
func (e Ended) Write(folder string) error {
	revocations, err := OpenRevocations(folder)
	if err == nil {
		err = revocations.advance(written, e.revoked...)
	}
	if err != nil || len(e.suspended) == 0 {
		return err
	}
	return writeSuspended(folder, e.suspended)
}

func writeSuspended(folder string, names map[string]uint64) error {
	text, _ := json.Marshal(names) // It holds only strings and numbers.
	return errors.Join(
		durable.WriteFile(filepath.Join(folder, suspendedFile), text),
		durable.WriteFile(filepath.Join(folder, suspendedSumFile), []byte(hashText(sha256.Sum256(text)))))
}
