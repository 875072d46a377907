package access

// This file keeps what a provider decides about each of its operators: their limits,
// and whether they are suspended. All of it stays in the book, so rivals learn none of it.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

// operatorPrefix and an operator's name hold its operatorRecord, as JSON.
const operatorPrefix = "o1"

// maxPadGroups is the most that one operator is in.
const maxPadGroups = 64

// The operators of the built-in credentials, which have no limits unless they are given some.
const builtInOperator, builtInEmergency, builtInProvider = "@operator", "@emergency", "@provider"

var builtInOperators = []string{builtInOperator, builtInEmergency, builtInProvider}

func checkOperator(name string) error {
	if slices.Contains(builtInOperators, name) || IsSubject(name) {
		return nil
	}
	return CheckName("operator", name)
}

// LocalOperator reads an operator's settings from the local book, and leaves out its usage.
func (g *Gate) LocalOperator(name string) (client.Operator, error) {
	var set client.OperatorSettings
	if err := g.logs.ReadJSON(operatorPrefix+name, &set); err != nil {
		return client.Operator{}, err
	}
	usual := DefaultLimits
	if slices.Contains(builtInOperators, name) {
		usual = client.Limits{}
	} else if IsSubject(name) {
		usual = subjectLimits
	}
	// An operator that has been given more flights than usual gets as much more room for them.
	forFleet := func(mib int) int {
		return int(min(max(int64(mib), int64(mib)*int64(set.Limits.Flights)/int64(DefaultLimits.Flights)), client.MaxLimit))
	}
	return client.Operator{Name: name, Suspended: set.Suspended, PadGroups: set.PadGroups, Chosen: set.Limits, Limits: client.Limits{
		HeldKm2Hours:      cmp.Or(set.Limits.HeldKm2Hours, usual.HeldKm2Hours),
		VolumeKm2:         cmp.Or(set.Limits.VolumeKm2, usual.VolumeKm2),
		Flights:           cmp.Or(set.Limits.Flights, usual.Flights),
		StoredMiB:         cmp.Or(set.Limits.StoredMiB, forFleet(usual.StoredMiB)),
		FiledMiBPerDay:    cmp.Or(set.Limits.FiledMiBPerDay, forFleet(usual.FiledMiBPerDay)),
		Subscriptions:     cmp.Or(set.Limits.Subscriptions, usual.Subscriptions),
		Streams:           cmp.Or(set.Limits.Streams, usual.Streams),
		RequestsPerSecond: cmp.Or(set.Limits.RequestsPerSecond, usual.RequestsPerSecond),
	}}, nil
}

// SetOperator replaces an operator's settings. A lower limit cancels nothing.
func (g *Gate) SetOperator(ctx context.Context, c Caller, name string, set client.OperatorSettings) (*client.Operator, error) {
	return g.EditOperator(ctx, c, name, ChangeTo(set))
}

// ChangeTo returns the change that gives every setting.
func ChangeTo(set client.OperatorSettings) client.OperatorChange {
	l := &set.Limits
	return client.OperatorChange{Suspended: &set.Suspended, Limits: client.LimitsChange{
		HeldKm2Hours: &l.HeldKm2Hours, VolumeKm2: &l.VolumeKm2, Flights: &l.Flights, Subscriptions: &l.Subscriptions,
		StoredMiB: &l.StoredMiB, FiledMiBPerDay: &l.FiledMiBPerDay, Streams: &l.Streams, RequestsPerSecond: &l.RequestsPerSecond,
	}}
}

// EditOperator changes the settings that are given, and keeps the others.
func (g *Gate) EditOperator(ctx context.Context, c Caller, name string, change client.OperatorChange) (*client.Operator, error) {
	if err := cmp.Or(c.MustBeProvider(), checkOperator(name)); err != nil {
		return nil, err
	}
	if name == builtInProvider {
		return nil, fail.Invalid("operator", "is the provider itself, which has no limits")
	}
	l := changed(client.OperatorSettings{}, change).Limits
	limits := []int{l.HeldKm2Hours, l.VolumeKm2, l.Flights, l.StoredMiB, l.FiledMiBPerDay, l.Subscriptions, l.Streams, l.RequestsPerSecond}
	if slices.Min(limits) < 0 || slices.Max(limits) > client.MaxLimit {
		return nil, fail.Invalid("limits", "must each be from 1 to %d, or be left out for the default", client.MaxLimit)
	}
	if err := g.checkPadGroups(change.PadGroups); err != nil {
		return nil, err
	}
	key := operatorPrefix + name
	_, err := g.logs.WriteRecord(ctx, key, []byte{}, func(txn *book.Txn, _ bool) error {
		var was operatorRecord
		record, _, err := g.book.Get(key)
		if err != nil {
			return fail.Unavailable(fail.TheBook, err)
		}
		_ = json.Unmarshal(record, &was) // If there is none, nothing was chosen.
		if len(record) == 0 && changed(was.OperatorSettings, change).Suspended {
			if err := g.refuseMisspelt(name); err != nil {
				return err
			}
		}
		if g.backups.Closed() { // Its credential may be one that the lost book had retired.
			return ErrBookClosed
		}
		txn.Conditions = append(txn.Conditions, book.Unchanged(key, record))
		next := operatorRecord{OperatorSettings: changed(was.OperatorSettings, change), Revision: max(was.Revision, g.index.Seq()) + 1}
		txn.Puts[slices.IndexFunc(txn.Puts, func(put book.Put) bool { return put.Key == key })].Value, err = json.Marshal(next)
		return err
	})
	if err != nil {
		return nil, err
	}
	if change.Suspended != nil {
		g.keepSuspended()
	}
	if err := g.logs.Enact(ctx); err != nil {
		return nil, err
	}
	described, err := g.describeOperators([]string{name})
	if err != nil {
		return nil, fail.AfterProposal(err)
	}
	return &described[0], nil
}

func (g *Gate) checkPadGroups(groups *[]int) error {
	switch {
	case groups == nil:
	case g.index.PoolVersion() < 6: // A sibling of an earlier release would drop them at the next change.
		return fail.BeforeGate("pad_groups", 6)
	case len(*groups) > maxPadGroups, slices.ContainsFunc(*groups, func(n int) bool { return n < 1 || n > index.MaxPadGroup }):
		return fail.Invalid("pad_groups", "must be up to %d numbers from 1 to %d", maxPadGroups, index.MaxPadGroup)
	}
	return nil
}

// Operator returns an operator's limits and usage, to its provider or to itself.
func (g *Gate) Operator(ctx context.Context, c Caller, name string) (*client.Operator, error) {
	if name != c.Operator {
		if err := cmp.Or(c.MustBeProvider(), checkOperator(name)); err != nil {
			return nil, err
		}
	}
	if err := g.logs.FreshLogs(ctx); err != nil {
		return nil, err
	}
	described, err := g.describeOperators([]string{name})
	if err != nil {
		return nil, err
	}
	return &described[0], nil
}

// Operators returns one page of the operators that have a credential, settings or a live flight.
func (g *Gate) Operators(ctx context.Context, c Caller, page string) (*client.OperatorList, error) {
	if err := c.MustBeProvider(); err != nil {
		return nil, err
	}
	if err := g.logs.FreshLogs(ctx); err != nil {
		return nil, err
	}
	known, err := g.knownOperators()
	if err != nil {
		return nil, err
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(known)), func(name string) bool { return !known[name] || name <= page })
	list := new(client.OperatorList)
	if len(names) > records.PageSize {
		names, list.Next = names[:records.PageSize], names[records.PageSize-1]
	}
	list.Operators, err = g.describeOperators(names)
	return list, err
}

// knownOperators is true for each that has a credential, settings or a live flight.
func (g *Gate) knownOperators() (map[string]bool, error) {
	known := g.holdings.Holders()
	err := errors.Join(
		g.book.Scan(book.Prefix(operatorPrefix), func(key string, _ []byte) bool {
			known[key[len(operatorPrefix):]] = true
			return true
		}),
		g.book.Scan(book.Prefix(credentialPrefix), func(_ string, value []byte) bool {
			var issued Credential
			if json.Unmarshal(value, &issued) == nil { // A revoked one is empty.
				known[issued.Operator] = true
			}
			return true
		}))
	if err != nil {
		return nil, fail.Unavailable(fail.TheBook, err)
	}
	return known, nil
}

// refuseMisspelt keeps a provider from suspending ACME, whom it does not know, and believing that acme has stopped.
// Any other unknown name is taken, since an operator with only a login is unknown until it flies.
func (g *Gate) refuseMisspelt(name string) error {
	known, err := g.knownOperators()
	if err != nil || known[name] {
		return err
	}
	for _, other := range slices.Sorted(maps.Keys(known)) {
		if known[other] && strings.EqualFold(other, name) {
			return fail.Invalid("operator", "is unknown, but %s is known, and case counts. To suspend %s all the same, first give it a limit", other, name)
		}
	}
	return nil
}

func (g *Gate) describeOperators(names []string) (operators []client.Operator, err error) {
	operators = make([]client.Operator, len(names))
	for i, name := range names {
		operators[i], err = g.LocalOperator(name)
		if err != nil {
			return nil, err
		}
	}
	for i, held := range g.holdings.HeldBy(names) {
		operators[i].Usage = held
	}
	return operators, nil
}

// DefaultLimits bind an operator with an issued credential until its provider
// changes them. They fit a fleet that files a whole day's deliveries ahead.
var DefaultLimits = client.Limits{
	HeldKm2Hours: 1000, VolumeKm2: 100, Flights: 20_000, Subscriptions: 1000, Streams: 50, RequestsPerSecond: 1000,
	StoredMiB: 512, FiledMiBPerDay: 512,
}

// subjectLimits bind a subject of the standard's API, which may be a whole USS
// with many operators. It gets a quarter of a provider's smallest default quota.
// The standard has its own limits on the rest.
var subjectLimits = client.Limits{HeldKm2Hours: 5000, StoredMiB: 512}
