package pool

// This file lets one command at a time change a provider's folder.
//
// Two rotations at once would each save a next key. The pool would list one, and the other
// command would write over it or remove it, which leaves the provider with no key at all.

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/gofrs/flock"
)

// ChangeMember is OpenMember for a command that may change the folder. If another has it, that calls waits, and waits.
func ChangeMember(ctx context.Context, dir string, waits func()) (_ *Member, unlock func(), err error) {
	if _, err := OpenMember(dir); err != nil { // That has the message for a wrong folder.
		return nil, nil, err
	}
	lock := flock.New(dir, flock.SetFlag(os.O_RDONLY)) // The folder itself, since it may be read-only.
	locked, err := lock.TryLock()
	if err == nil && !locked {
		waits()
		_, err = lock.TryLockContext(ctx, 20*time.Millisecond)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("lock the provider's folder: %w", err)
	}
	unlock = func() { _ = lock.Unlock() } // The lock also ends with the process.
	m, err := OpenMember(dir)
	if err != nil {
		unlock()
		return nil, nil, err
	}
	return m, unlock, nil
}
