package issuers

// This file follows published keys. One goroutine reads each set, so no request ever
// talks to an issuer: a token with a known key waits for nothing, and all those
// with unknown keys share the next reading, however many they are.

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/MicahParks/keyfunc/v3"
	"github.com/golang-jwt/jwt/v5"
)

const (
	// A set is read at least every refresh, and never twice within rereadPause.
	refresh, rereadPause = 5 * time.Minute, 500 * time.Millisecond
	// keysWait is how long a token waits for a reading, which itself may go on for fetchWait.
	keysWait, fetchWait = 2 * time.Second, 10 * time.Second
)

// ErrNoKeys means that a token cannot be judged, because its key is not known and its issuer did not answer.
var ErrNoKeys = errors.New("its issuer's published keys could not be read")

// web follows no redirect, which could lead to a host that nobody agreed to.
var web = &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

// Keys holds JSON Web Key Sets by URL. It keeps the last good copy of each while its server is down.
type Keys struct {
	logger *slog.Logger
	mu     sync.Mutex
	sets   map[string]*keySet
}

type keySet struct {
	stop context.CancelFunc
	// wanted asks for a reading before it is due.
	wanted chan struct{}
	// good is the latest reading that succeeded, if any. next has not begun.
	good, next atomic.Pointer[reading]
	// everPublished holds the id of each key that any reading has had.
	everPublished sync.Map
}

// reading is one attempt to read a set. Once done is closed, keys is nil if it failed.
type reading struct {
	done chan struct{}
	keys keyfunc.Keyfunc
}

// NewKeys returns an empty set of sets. The caller must Close it.
func NewKeys(logger *slog.Logger) *Keys { return &Keys{logger: logger, sets: map[string]*keySet{}} }

// Close stops reading the sets.
func (k *Keys) Close() { k.Only("") }

// Only forgets every set but the one at a URL, which it starts to read unless the URL is empty.
func (k *Keys) Only(setURL string) {
	if setURL != "" {
		k.follow(setURL)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	for other, set := range k.sets {
		if other != setURL {
			set.stop()
			delete(k.sets, other)
		}
	}
}

func (k *Keys) follow(setURL string) *keySet {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.sets[setURL] == nil {
		ctx, stop := context.WithCancel(context.Background())
		set := &keySet{stop: stop, wanted: make(chan struct{}, 1)}
		set.next.Store(&reading{done: make(chan struct{})})
		k.sets[setURL] = set
		go set.run(ctx, setURL, k.logger)
	}
	return k.sets[setURL]
}

func (s *keySet) run(ctx context.Context, setURL string, logger *slog.Logger) {
	for ctx.Err() == nil {
		r := s.next.Swap(&reading{done: make(chan struct{})})
		var err error
		if r.keys, err = read(ctx, setURL); err == nil {
			s.good.Store(r)
			all, _ := r.keys.Storage().KeyReadAll(ctx) // They are in memory.
			for _, key := range all {
				s.everPublished.Store(key.Marshal().KID, true)
			}
		} else if ctx.Err() == nil {
			logger.Warn("an issuer's published keys could not be read", "url", setURL, "error", err)
		}
		close(r.done)
		paused := time.After(rereadPause)
		select {
		case <-ctx.Done():
		case <-time.After(refresh):
		case <-s.wanted:
			<-paused
		}
	}
}

func read(ctx context.Context, setURL string) (keyfunc.Keyfunc, error) {
	if err := CheckURL(setURL); err != nil {
		return nil, err
	}
	set, err := jwkset.NewStorageFromHTTP(setURL, jwkset.HTTPClientStorageOptions{Client: web, Ctx: ctx, HTTPTimeout: fetchWait})
	if err != nil {
		return nil, err
	}
	return keyfunc.New(keyfunc.Options{Storage: set})
}

// find returns the key that a token names. For a token that names none, it returns them all.
func (s *keySet) find(t *jwt.Token) (jwt.VerificationKeySet, error) {
	next := s.next.Load()
	found, err := s.good.Load().find(t)
	if !errors.Is(err, ErrNoKeys) && !errors.Is(err, jwkset.ErrKeyNotFound) {
		return found, err
	}
	select {
	case s.wanted <- struct{}{}:
	default:
	}
	select {
	case <-next.done:
		if next.keys != nil {
			return next.find(t)
		}
	case <-time.After(keysWait):
	}
	// While the issuer is silent, only a key that it has withdrawn is known to be bad.
	id, _ := t.Header["kid"].(string)
	if _, withdrawn := s.everPublished.Load(id); withdrawn {
		return s.good.Load().find(t)
	}
	return found, ErrNoKeys
}

func (r *reading) find(t *jwt.Token) (jwt.VerificationKeySet, error) {
	if r == nil {
		return jwt.VerificationKeySet{}, ErrNoKeys
	}
	key, err := r.keys.Keyfunc(t)
	if several, ok := key.(jwt.VerificationKeySet); ok {
		return several, err
	}
	return jwt.VerificationKeySet{Keys: []jwt.VerificationKey{key}}, err
}
