package issuers

// This file follows published keys. One goroutine reads each set, so no request ever
// talks to an issuer: a token with a known key waits for nothing, and all those
// with unknown keys share the next reading, however many they are.

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/airpact/airpact/internal/base/outbound"
)

const (
	// A set is read at least every refresh, or retryPause after a failure, and never twice within rereadPause.
	refresh, retryPause, rereadPause = time.Minute, 5 * time.Second, 500 * time.Millisecond
	// keepKeys is how long keys stand that cannot be read again. Whoever keeps a node from its issuer
	// could otherwise use a withdrawn key for ever. A day outlasts nearly every outage.
	keepKeys = 24 * time.Hour
	// maxWithdrawn is about how many of a set's former keys are remembered.
	maxWithdrawn = 16
	// keysWait is how long a token waits for a reading, which itself may go on for fetchWait.
	keysWait, fetchWait = 2 * time.Second, 10 * time.Second
)

// ErrNoKeys means that a token cannot be judged, because its key is not known and its issuer did not answer.
var ErrNoKeys = errors.New("its issuer's published keys could not be read")

// web follows no redirect, which could lead to a host that nobody agreed to.
var web = outbound.NewProxiedClient()

// Keys holds JSON Web Key Sets by URL. It keeps the last good copy of each for keepKeys while its server is down.
type Keys struct {
	logger *slog.Logger
	stem   string
	mu     sync.Mutex
	sets   map[string]*keySet
}

type keySet struct {
	stop  context.CancelFunc
	saved *savedSet
	// wanted asks for a reading before it is due.
	wanted chan struct{}
	// next has not begun.
	next  atomic.Pointer[reading]
	known atomic.Pointer[known]
	// kept is what run last saved.
	kept known
}

// known is the keys of the latest reading that succeeded, and some that earlier ones had.
type known struct {
	published, withdrawn keyring
	read                 time.Time
}

// signer returns the key that signed a token, if that was published lately.
func (k *known) signer(t *jwt.Token) jwt.VerificationKey {
	if time.Since(k.read) > keepKeys {
		return nil
	}
	return k.published.signer(t)
}

// reading is one attempt to read a set. Once done is closed, keys is nil if it failed.
type reading struct {
	done chan struct{}
	keys keyring
}

// NewKeys returns an empty set of sets. The caller must Close it.
// It saves each set in a file whose path begins with stem, unless that is empty.
func NewKeys(logger *slog.Logger, stem string) *Keys {
	return &Keys{logger: logger, stem: stem, sets: map[string]*keySet{}}
}

// Close stops reading the sets.
func (k *Keys) Close() { k.Only("") }

// Only forgets every set but the one at a URL, which it starts to read unless the URL is empty.
func (k *Keys) Only(setURL string) {
	if setURL != "" {
		k.follow(setURL)
	}
	var dropped []*keySet
	k.mu.Lock()
	for other, set := range k.sets {
		if other != setURL {
			dropped = append(dropped, set)
			delete(k.sets, other)
		}
	}
	k.mu.Unlock()
	for _, set := range dropped {
		set.stop()
		set.saved.close() // It may wait for the disk, which no token should.
	}
}

func (k *Keys) follow(setURL string) *keySet {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.sets[setURL] == nil {
		ctx, stop := context.WithCancel(context.Background())
		set := &keySet{stop: stop, saved: newSavedSet(k.stem, setURL), wanted: make(chan struct{}, 1)}
		set.next.Store(&reading{done: make(chan struct{})})
		set.known.Store(new(known))
		k.sets[setURL] = set
		go set.run(ctx, setURL, k.logger)
	}
	return k.sets[setURL]
}

func (s *keySet) run(ctx context.Context, setURL string, logger *slog.Logger) {
	for failed := false; ctx.Err() == nil; {
		r, wait := s.next.Swap(&reading{done: make(chan struct{})}), refresh
		var err error
		if r.keys, err = read(ctx, setURL); err == nil {
			s.known.Store(s.known.Load().after(r.keys))
		} else {
			wait = retryPause
			if s.known.Load().read.IsZero() { // The issuer is asked first, since it may have withdrawn a key while the node was down.
				s.known.Store(s.saved.load())
			}
		}
		if err != nil && !failed && ctx.Err() == nil {
			logger.Warn("an issuer's published keys could not be read", "url", setURL, "error", err)
		}
		failed = err != nil
		close(r.done)
		paused := time.After(rereadPause)
		if !failed {
			s.keep(logger)
		}
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		case <-s.wanted:
			<-paused
		}
	}
}

// keep saves the latest reading. Anyone can cause two readings a second, so the same keys are saved only once in half a refresh.
func (s *keySet) keep(logger *slog.Logger) {
	now := s.known.Load()
	same := maps.EqualFunc(now.published, s.kept.published, func(_, _ jwt.VerificationKey) bool { return true })
	if same && now.read.Sub(s.kept.read) < refresh/2 {
		return
	}
	s.kept = *now
	if err := s.saved.save(now); err != nil {
		logger.Warn("an issuer's published keys could not be saved", "error", err)
	}
}

// after returns what is known once a reading has found these keys.
func (k *known) after(published keyring) *known {
	withdrawn := keyring{}
	maps.Copy(withdrawn, k.published)
	maps.DeleteFunc(withdrawn, func(key publishedKey, _ jwt.VerificationKey) bool { return published[key] != nil })
	for key, public := range k.withdrawn {
		if len(withdrawn) < maxWithdrawn && published[key] == nil {
			withdrawn[key] = public
		}
	}
	return &known{published, withdrawn, time.Now()}
}

// signer returns the published key that signed a token. If it knows of none, it reads the set again
// first, and gives up its item of checking meanwhile.
func (s *keySet) signer(t *jwt.Token) (jwt.VerificationKey, error) {
	next := s.next.Load()
	if key := s.known.Load().signer(t); key != nil {
		return key, nil
	}
	select {
	case s.wanted <- struct{}{}:
	default:
	}
	heard := false
	<-checking
	select {
	case <-next.done:
		heard = next.keys != nil
	case <-time.After(keysWait):
	}
	checking <- struct{}{}
	now := s.known.Load()
	switch key := now.signer(t); {
	case key != nil:
		return key, nil
	case heard, now.withdrawn.signer(t) != nil: // While the issuer is silent, only a key that it has withdrawn is known to be bad.
		return nil, errors.New("no key that its issuer publishes has signed it")
	}
	return nil, ErrNoKeys
}
