package shipping

// This file makes an ordinary backup of what has been shipped.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"filippo.io/age"

	"github.com/airpact/airpact/internal/provider/book"
)

// fetchedAtOnce hides the store's round trips, of which half a day's changes take 14,400.
const fetchedAtOnce = 16

// Request says what to fetch.
type Request struct {
	Keys []age.Identity
	// Book must be set if the store has more than one, as it has after a restore.
	Book string
	// Flawed is told of each object that is missing or cannot be used, by name.
	Flawed func(error)
}

// Fetched is a backup in a temporary folder. The caller closes it.
type Fetched struct {
	// EndsEarly says that the store has later objects, up to Latest, which could not be used.
	EndsEarly bool
	Latest    time.Time

	last    object
	records *book.Copy
	owner   string
}

// Reach is a time before which it has all that was acknowledged.
func (f *Fetched) Reach() time.Time { return f.last.reach }

// Node names the node that shipped it.
func (f *Fetched) Node() string { return f.last.node }

// Save writes it as backup.Keeper.Save would have.
func (f *Fetched) Save(w io.Writer) error { return f.records.Backup(w, f.owner) }

// Close removes the folder. f may be nil.
func (f *Fetched) Close() {
	if f != nil {
		_ = f.records.Close() // Nothing more can be done about a temporary folder.
	}
}

// chain is a whole book, and the changes that follow it with no gap.
type chain struct {
	objects []object
	// trueFrom is the position that a chain of several runs must reach, or it is a mixture of two moments (join.go).
	trueFrom uint64
}

func (c chain) last() object { return c.objects[len(c.objects)-1] }

// fetch is one call of Fetch.
type fetch struct {
	*Store
	Request
	told map[string]bool
	// notGiven is the first failure to get an object from the store.
	notGiven error
}

// Fetch returns the backup that reaches furthest. It goes round a flawed object by another
// node's run, or by an earlier whole book. If there is no way round, the backup ends before that object.
// But it fails if the store or the network kept an object from it, since another try may get further.
func (s *Store) Fetch(ctx context.Context, request Request) (*Fetched, error) {
	runs, _, err := s.list(ctx, "")
	if err != nil {
		return nil, fmt.Errorf("list the store: %w", err)
	}
	f := &fetch{Store: s, Request: request, told: map[string]bool{}}
	latest, err := f.chooseBook(runs)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(runs, func(r run, _ []object) bool { return r.book != latest.book })
	chains := chainsOf(runs, f.flaw)
	if len(chains) == 0 {
		return nil, errors.New("no whole book has reached the store, only changes. If this one was lost soon after a restore, fetch the book before it with --book")
	}
	slices.SortFunc(chains, func(a, b chain) int {
		return cmp.Or(byMoment(b.last(), a.last()), cmp.Compare(len(a.objects), len(b.objects)), cmp.Compare(a.last().node, b.last().node))
	})
	var best *Fetched
	for _, c := range chains {
		if best != nil && byMoment(c.last(), best.last) <= 0 {
			break
		}
		next, err := f.follow(ctx, c)
		if err != nil {
			best.Close()
			return nil, err
		}
		if next != nil && (best == nil || byMoment(next.last, best.last) > 0) {
			best, next = next, best
		}
		next.Close()
	}
	if best == nil {
		return nil, cmp.Or(f.notGiven, errors.New("the store has no whole book that is sound and that this key can read"))
	}
	// Nodes ship at different instants, so a broken run can be one object ahead of a sound one that is up to date.
	best.Latest, best.EndsEarly = latest.reach, slices.ContainsFunc(runs[latest.run], func(o object) bool {
		return byMoment(o, best.last) > 0 && (o.number < latest.number || o.run == best.last.run)
	})
	if best.EndsEarly && f.notGiven != nil {
		best.Close()
		return nil, f.notGiven
	}
	return best, nil
}

func (f *fetch) flaw(name string, why error) {
	if !f.told[name] {
		f.told[name] = true
		f.Flawed(fmt.Errorf("%s: %w", f.path(name), why))
	}
}

// chooseBook returns the last object of the book that was asked for. It never
// guesses between two, since the later may be one that was opened empty after the loss.
func (f *fetch) chooseBook(runs map[run][]object) (object, error) {
	books := map[string][]object{}
	for r, objects := range runs {
		books[r.book] = append(books[r.book], objects...)
	}
	if len(books) == 0 {
		return object{}, fmt.Errorf("the store has nothing under %s: check its address, and that this is the folder of the provider that shipped to it", f.path(""))
	}
	var several SeveralBooksError
	var latest time.Time
	for name, objects := range books {
		first, last := slices.MinFunc(objects, byMoment), slices.MaxFunc(objects, byMoment)
		if name == f.Book || f.Book == "" && len(books) == 1 {
			return last, nil
		}
		if last.stored.After(latest) {
			latest, several.Latest = last.stored, name
		}
		several.lines = append(several.lines, fmt.Sprintf("  up to %s, with objects since %s: --book %s", last.reach.Format(time.RFC3339), first.stored.UTC().Format(time.RFC3339), name))
	}
	slices.Sort(several.lines)
	return object{}, &several
}

// SeveralBooksError means that a Request must name one of the store's books.
type SeveralBooksError struct {
	// Latest is the one that was shipped last.
	Latest string
	lines  []string
}

func (e *SeveralBooksError) Error() string {
	return "name one of the store's books. A restore begins a new one, and so do disks that are put back:\n" + strings.Join(e.lines, "\n")
}

// chainsOf returns a chain for each whole book, and those that go on into runs which have none.
func chainsOf(runs map[run][]object, flaw func(name string, why error)) (chains []chain) {
	var openings []chain
	for _, objects := range runs {
		slices.SortFunc(objects, func(a, b object) int { return cmp.Or(byNumber(a, b), byMoment(a, b)) })
		for _, o := range objects {
			if o.whole {
				chains = append(chains, chainFrom(o, objects, flaw))
			} else if o.opens() && !slices.ContainsFunc(objects, isWhole) {
				openings = append(openings, chainFrom(o, objects, flaw))
			}
		}
	}
	chains = append(chains, joinRuns(chains, openings)...)
	for r := range runs {
		if !slices.ContainsFunc(chains, func(c chain) bool { return c.last().run == r }) {
			flaw(r.folder()+"/*.whole", errors.New("it is missing, or its node had not finished sending it"))
		}
	}
	return chains
}

// chainFrom returns first, and the changes that follow it among its run's sorted objects.
func chainFrom(first object, objects []object, flaw func(name string, why error)) chain {
	c := chain{objects: []object{first}}
	for _, o := range objects {
		wanted := c.last().number + 1
		if o.number > wanted {
			flaw(fmt.Sprintf("%s/%010d-*.changes", o.folder(), wanted), errors.New("it is missing"))
			break
		}
		if o.number == wanted && !o.whole {
			c.objects = append(c.objects, o)
		}
	}
	return c
}

// follow puts a chain together, up to its first flawed object. It returns nil if that leaves no true moment.
func (f *fetch) follow(ctx context.Context, c chain) (*Fetched, error) {
	records, err := book.NewCopy()
	if err != nil {
		return nil, err
	}
	flawed := c.objects[0]
	got := &Fetched{last: flawed, records: records, owner: f.owner}
	if err = f.get(ctx, got.last, f.Keys, records.Apply); err == nil {
		flawed, err = f.applyChanges(ctx, got, c.objects[1:])
	}
	switch {
	case err == nil:
		return got, nil
	case ctx.Err() != nil, errors.Is(err, book.ErrStoreFailed), errors.Is(err, errHalfApplied):
		got.Close()
		return nil, err
	}
	f.flaw(flawed.name(), err)
	if f.notGiven == nil && errors.Is(err, errNotGiven) {
		f.notGiven = fmt.Errorf("%s: %w. The backup may be sound, so try again. To do without that object, move it out of the store", f.path(flawed.name()), err)
	}
	if flawed.whole || got.last.run != c.last().run || got.last.position < c.trueFrom {
		got.Close()
		got = nil
	}
	return got, nil
}

var errHalfApplied = errors.New("sound changes could not be applied")

// applyChanges applies no part of an object until it has verified all of it.
func (f *fetch) applyChanges(ctx context.Context, to *Fetched, changes []object) (flawed object, _ error) {
	type arrival struct {
		writes []byte
		err    error
	}
	for some := range slices.Chunk(changes, fetchedAtOnce) {
		arrivals := make([]arrival, len(some))
		var getting sync.WaitGroup
		for i, o := range some {
			a := &arrivals[i]
			getting.Go(func() {
				a.err = f.get(ctx, o, f.Keys, func(r io.Reader) (err error) {
					a.writes, err = io.ReadAll(r)
					return err
				})
			})
		}
		getting.Wait()
		for i, a := range arrivals {
			if err := cmp.Or(ctx.Err(), a.err); err != nil {
				return some[i], err
			}
			if err := to.records.Apply(bytes.NewReader(a.writes)); err != nil {
				return some[i], fmt.Errorf("%w: %s: %w", errHalfApplied, some[i].name(), err)
			}
			to.last = some[i]
		}
	}
	return object{}, nil
}
