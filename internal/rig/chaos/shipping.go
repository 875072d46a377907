package chaos

// This file has every node ship its book through all of a run's faults. The provider that loses
// its disks at the end does so while it clears flights, and is restored from the store too.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"filippo.io/age"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/drill"
	"github.com/airpact/airpact/internal/provider/shipping"
)

// canShip takes the program that the nodes run, or "" for this one.
func canShip(ctx context.Context, binary string) bool {
	return binary == "" || exec.CommandContext(ctx, binary, "backup-key", "--help").Run() == nil
}

// lateFlight was cleared after the backup by hand.
type lateFlight struct {
	id, details, reservation string
	acknowledged             time.Time
}

// fileUntilLost clears flights until the store has some, and kills the provider's nodes while it clears more.
func (l *lostBook) fileUntilLost(ctx context.Context) error {
	if l.store == nil {
		return nil
	}
	filing, stop := context.WithCancel(ctx)
	var filer sync.WaitGroup
	defer filer.Wait()
	defer stop()
	filer.Go(func() {
		for i := 0; pause(filing, 20*time.Millisecond); i++ {
			start := time.Now().Add(30*time.Hour + time.Duration(i)*time.Second)
			place := client.Volume{Circle: &client.Circle{Center: [2]float64{0, 0}, RadiusM: 10}, FloorM: 100, CeilingM: 110, Start: start, End: start.Add(time.Second)}
			f := lateFlight{id: fmt.Sprint("late-", i), details: fmt.Sprintf(`{"late":%d}`, i)}
			if filed, err := l.operator.File(filing, f.id, client.FlightRequest{Volumes: []client.Volume{place}, Details: []byte(f.details)}); err == nil {
				f.reservation, f.acknowledged = filed.Reservation, time.Now()
				l.late = append(l.late, f)
			} else {
				l.unanswered++
			}
		}
	})
	for wanted := time.Now().Add(time.Second); !l.reach.After(wanted); {
		if err := l.fetchShipped(ctx); !pause(ctx, time.Second) {
			return errors.Join(fmt.Errorf("the shipped backup reaches only to %v", l.reach), err)
		}
	}
	l.kill(l.nodes...)
	lost := time.Now()
	err := l.fetchShipped(ctx)
	l.journal.say("killed %s as it cleared flights; its shipped backup ends %v before", l.member.ID, lost.Sub(l.reach).Round(time.Millisecond))
	return err
}

// accountForLate demands that a list has each late flight once, by its name or as unnamed. Only an unanswered filing excuses another unnamed one.
func (l *lostBook) accountForLate(listed map[string]string, unnamed []string) error {
	others := len(unnamed)
	for _, f := range l.late {
		_, isNamed := listed[f.id]
		isUnnamed := slices.Contains(unnamed, f.reservation)
		if isNamed == isUnnamed {
			return fmt.Errorf("must list %s once, but has it by name: %t, and as unnamed: %t", f.id, isNamed, isUnnamed)
		}
		if isUnnamed {
			others--
		}
	}
	if others > l.unanswered {
		return fmt.Errorf("lists %d unnamed flights that nobody was granted, after %d unanswered filings", others, l.unanswered)
	}
	return nil
}

// fetchShipped fetches the latest book, and proves it.
func (l *lostBook) fetchShipped(ctx context.Context) error {
	store, err := l.member.Store(l.store.Address)
	if err != nil {
		return err
	}
	request := shipping.Request{Keys: []age.Identity{l.store.Key}, Flawed: func(flaw error) { l.journal.say("  cannot use %v", flaw) }}
	fetched, err := store.Fetch(ctx, request)
	if several, _ := errors.AsType[*shipping.SeveralBooksError](err); several != nil { // A fault has cut the book short.
		request.Book = several.Latest
		fetched, err = store.Fetch(ctx, request)
	}
	if err != nil {
		return err
	}
	defer fetched.Close()
	owner, err := l.member.BookOwner()
	if l.shipped.Reset(); err == nil {
		err = fetched.Save(&l.shipped)
	}
	if err != nil {
		return err
	}
	contents, err := drill.Prove(bytes.NewReader(l.shipped.Bytes()), owner, l.member.Secret)
	if err == nil {
		l.reach = contents.Reach()
	}
	return err
}

// restoreShipped replaces what the first restore brought, since nobody has used the book yet.
// It demands every flight that was acknowledged before the time that the backup names.
func (l *lostBook) restoreShipped(ctx context.Context) error {
	if l.store == nil {
		return nil
	}
	l.journal.say("restore %s again, from what its nodes had shipped", l.member.ID)
	for _, f := range l.late {
		if f.acknowledged.Before(l.reach) {
			l.details[f.id] = f.details
		}
	}
	return l.restoreFrom(ctx, l.shipped.Bytes(), func(id string) bool { return strings.HasPrefix(id, "late-") })
}
