package provider

// This file is the provider's part in a restore (package backup): it replaces every pass, and has subscriptions lapse.
// Package access does the rest.

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/backup"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/provider/seals"
	"github.com/airpact/airpact/internal/provider/undone"
	"github.com/airpact/airpact/internal/provider/webhooks"
	"github.com/airpact/airpact/internal/rules/index"
)

// unconfirmedLife is how long a subscription from a backup lasts, unless it is put again.
const unconfirmedLife = time.Hour

// leftOutPrefixes start the records that mean nothing in another book. Only earlier releases wrote the first four, for their restores.
var leftOutPrefixes = append([]string{"v1b", "v1d", "v1f", "v1q"}, seals.Prefixes...)

// restorer implements backup.Provider.
type restorer struct {
	*Provider
	access.Restorer
	listStored func(context.Context) (*backup.Listing, error)
}

func (r restorer) Stored(ctx context.Context) (*backup.Listing, error) {
	if r.listStored == nil {
		return nil, nil
	}
	return r.listStored(ctx)
}

func (r restorer) Owns(e *index.Entry) bool { return r.flights.Owns(e) }

func (r restorer) FlightIDs(name records.Name) []index.ID {
	plain := r.secret.FlightID(name.Operator, name.Flight)
	return []index.ID{plain, r.brand.On(plain)}
}

func (r restorer) Unsaved() []backup.Change { return r.steps.Unsaved() }

func (r restorer) HeldSteps() []book.Put { return r.Timelines.Held() }

func (r restorer) HeldTracks() []book.Put { return r.Tracks.Held() }

func (restorer) Descends(e, was *index.Entry) bool { return undone.Descends(e, was) }

func (r restorer) FlagFlight(told, stands *index.Entry) []book.Put {
	return r.Undone.FlagFlight(told, stands)
}

func (r restorer) FlagRaw(raw backup.Raw) []book.Put {
	subject := undone.Subject{Entry: raw.ID, Authority: raw.Authority}
	return r.Undone.FlagAnswer(undone.RawAnswer{Subject: subject, Place: raw.Granted, Token: raw.Token, Expires: raw.Expires, ZoneOf: raw.Set})
}

func (r restorer) FlagSet(zone backup.Raw) []book.Put {
	return r.Undone.FlagAnswer(undone.RawAnswer{Subject: undone.Subject{Authority: zone.Authority, Set: zone.Set}, Place: zone.Edition})
}

func (r restorer) FlagTerms(lost []index.Closure) []book.Put {
	return r.Undone.FlagAnswer(undone.RawAnswer{Subject: undone.Subject{Terms: true}, Closures: lost})
}

func (r restorer) HasLost(e *index.Entry, v records.Version) (bool, error) {
	if v.Fingerprint == (index.Fingerprint{}) { // It keeps only a name.
		return false, nil
	}
	if v.Fingerprint != e.Fingerprint && !r.secret.Covers(e.ID, e.Fingerprint, v.Details) {
		return false, nil
	}
	record, err := r.recordOf(e)
	return record == nil && err == nil, err
}

func (r restorer) Distrust(key string, value []byte) (_ []byte, keep bool, err error) {
	if isNote, keep, err := r.Undone.KeepsNote(key, value); isNote {
		return value, keep, err
	}
	switch {
	case slices.ContainsFunc(leftOutPrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }):
		return nil, false, nil
	case feed.IsSubscription(key):
		value = feed.Unconfirmed(value, r.now()+unconfirmedLife.Microseconds())
	case webhooks.IsHook(key):
		value, err = webhooks.Stopped(value)
	case webhooks.IsHosts(key):
		value, err = webhooks.Unconfirmed(value)
	default:
		return r.Restorer.Distrust(key, value)
	}
	return value, true, err
}

func (r restorer) OrderPasses() []book.Put { return r.seals.OrderAll() }

func (r restorer) ReplacePasses(ctx context.Context) error { return r.seals.FinishAll(ctx) }
