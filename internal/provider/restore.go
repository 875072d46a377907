package provider

// This file is the provider's part in a restore (package backup): it knows which records give access, and takes that away.

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/backup"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

// unconfirmedLife is how long a subscription from a backup lasts, unless it is put again.
const unconfirmedLife = time.Hour

var (
	// ErrBookClosed is the answer to a caller until a restore has ended.
	ErrBookClosed = failure(http.StatusServiceUnavailable, "not_restored", "%v", backup.ErrClosed)

	// callersPrefixes start the records that only callers make. An operator's may come from a node's folder.
	callersPrefixes = []string{credentialPrefix, loginsKey, feed.Records().Start, records.ListPrefix}
	// leftOutPrefixes start the records that mean nothing in another book: its nodes' settings, and its orders for
	// new seals, since a restore replaces every seal. Only earlier releases wrote the last four, for their restores.
	leftOutPrefixes = []string{settingsPrefix, resealPrefix, latestOrderPrefix, watchedSealsPrefix, "v1b", "v1d", "v1f", "v1q"}
)

// restorer implements backup.Provider.
type restorer struct{ *Provider }

func (r restorer) Owns(e *index.Entry) bool { return r.owns(e) }

func (r restorer) FlightIDs(name records.Name) []index.ID {
	plain := r.secret.FlightID(name.Operator, name.Flight)
	return []index.ID{plain, r.brand.On(plain)}
}

func (r restorer) Unsaved() (changes []backup.Change) {
	for _, h := range r.steps.matching(func(h *heldStep) bool { return h.flag == nil }) {
		changes = append(changes, backup.Change{Entry: h.entry, Filed: h.old == nil})
	}
	return changes
}

func (r restorer) Event(kind, what string) book.Put { return r.event(kind, rand.Text(), what) }

func (restorer) Spared() []string { return []string{eventPrefix, settingsPrefix} }

// firstState returns the state for a book that is getting its first settings. One that a release from before those wrote is in use, and gets none.
func (r restorer) firstState() (state []book.Put, err error) {
	inUse := false
	for _, prefix := range callersPrefixes {
		err = errors.Join(err, r.book.Scan(book.Prefix(prefix), func(string, []byte) bool { inUse = true; return false }))
	}
	if inUse {
		return nil, err
	}
	return []book.Put{backup.First(r.replacesABook)}, err
}

func (r restorer) Recognise(source backup.Source) (opening func() (book.Txn, error), err error) {
	backedUp := settings{Secret: r.own.Secret}
	matches, err := r.matchesFlights(func(visit func(index.ID, records.Name) bool) error {
		more := true
		return source.Each(func(key string, value []byte) error {
			if version, ok := records.ParseVersion(key, value); ok && more {
				more = visit(version.ID, version.Name)
			}
			if key == settingsKey && json.Unmarshal(value, &backedUp) != nil {
				return fmt.Errorf("%w: its settings cannot be read", book.ErrBadBackup)
			}
			return nil
		})
	})
	if err == nil && (!matches || backedUp.Secret != r.own.Secret) {
		err = invalid("secret", "the backup was made with another secret than this provider's, so none of its flights could be found "+
			"and nothing was restored: copy secret from an old provider.json or node.json into this provider's and its nodes', "+
			"empty each node's data folder, start the nodes, and run 'airpact charter found-book'")
	}
	return func() (book.Txn, error) { return r.opening(backedUp) }, err
}

// opening makes the early changes of operators, and retires every built-in credential. The folder from which the
// nodes started may be older than a rotation, and so may the backup, so any of those credentials may be a leaked one.
func (r restorer) opening(backedUp settings) (book.Txn, error) {
	txn, err := r.makeEarlyChanges()
	now := r.callers.Load()
	if now.stored == nil {
		return txn, errUnagreed
	}
	next := now.settings
	retired := slices.Concat(next.Retired, backedUp.Retired)
	retired = slices.AppendSeq(slices.AppendSeq(retired, maps.Values(next.Credentials)), maps.Values(backedUp.Credentials))
	next.Retired, next.Credentials = slices.Compact(slices.Sorted(slices.Values(retired))), map[string]string{}
	txn.Conditions = append(txn.Conditions, book.Equals(settingsKey, now.stored))
	txn.Puts = append(txn.Puts, book.Put{Key: settingsKey, Value: next.encode()})
	return txn, err
}

func (r restorer) Distrust(key string, value []byte) (_ []byte, keep bool, err error) {
	switch {
	case slices.ContainsFunc(leftOutPrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }):
		return nil, false, nil
	case feed.IsSubscription(key):
		value = feed.Unconfirmed(value, r.now()+unconfirmedLife.Microseconds())
	case key == loginsKey, strings.HasPrefix(key, credentialPrefix) && len(value) > 0: // A revoked credential's record is empty.
		value, err = unconfirmed(key, value)
	}
	return value, true, err
}

func (r restorer) ReplacePasses(ctx context.Context, stillFilling book.Condition) error {
	err := r.book.Do(ctx, book.Txn{Conditions: []book.Condition{stillFilling}, Puts: orderReseal(everyOperator), Urgent: true})
	for more := true; more && err == nil; {
		stepCtx, cancel := context.WithTimeout(attempts.AsDuty(ctx), attempts.DutyTimeout)
		more, err = r.reseal(stepCtx, everyOperator)
		cancel()
	}
	return err
}

func (r restorer) Describe(done *client.Restored) {
	held := r.callers.Load().Credentials
	for _, role := range slices.Sorted(maps.Keys(builtInCallers)) {
		if held[role] == "" {
			done.Retired = append(done.Retired, role)
		}
	}
	_ = r.book.Scan(book.Prefix(earlyChangePrefix), func(key string, _ []byte) bool { // A book that cannot be read stops the node.
		done.Changed = append(done.Changed, strings.TrimPrefix(key, earlyChangePrefix))
		return true
	})
}

// unconfirmed returns the record of a credential, or of the settings for logins, as one that waits to be confirmed.
func unconfirmed(key string, record []byte) ([]byte, error) {
	if key == loginsKey {
		return edited(record, func(l *client.Logins) { l.Unconfirmed = l.Issuer != "" })
	}
	return edited(record, func(c *Credential) { c.Unconfirmed = true })
}

// edited returns a record of JSON after an edit.
func edited[T any](record []byte, edit func(*T)) ([]byte, error) {
	var value T
	if err := json.Unmarshal(record, &value); err != nil {
		return nil, err
	}
	edit(&value)
	return json.Marshal(value)
}
