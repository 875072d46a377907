package chaos

// This file tries restores. Under load, one must be refused. After the load, one provider
// loses its book and gets it back, by a restore that is cut short.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
)

const (
	// restorePatience is how long a backup and its restore are tried beside other faults.
	restorePatience = 5 * time.Second
	// ballastFlights have ballastBytes of details each, so that a restore lasts long enough to be cut.
	ballastFlights, ballastBytes = 100, 60_000
)

// restoreBook sends a provider's backup, of a moment ago or an earlier round, to its
// running book. That would lose what the book has been told since, so it must be refused.
func (c *cluster) restoreBook(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, restorePatience)
	defer cancel()
	n := c.victims(ctx, 1)[0]
	owner, err := n.Client(n.Credentials().Provider)
	if c.must(err); err != nil {
		return
	}
	defer owner.Close()
	member, err := pool.OpenMember(filepath.Dir(n.Dir))
	if c.must(err); err != nil {
		return
	}
	c.journal.fault("restore a backup of %s into its running book", n.Provider)
	if c.random.IntN(2) == 0 || c.backups[n.Provider] == nil {
		var backup bytes.Buffer
		if _, err = owner.SetOperator(ctx, "restoring", client.OperatorSettings{}); err == nil { // The book is then sure to be in use.
			err = owner.Backup(ctx, &backup)
		}
		if err == nil {
			c.backups[n.Provider] = backup.Bytes()
			pause(ctx, time.Second)
		}
	}
	if err == nil {
		_, err = member.Restore(ctx, bytes.NewReader(c.backups[n.Provider]))
	}
	switch status := client.StatusOf(err); {
	case err == nil:
		c.journal.fail("restore", "%s took a backup into a book that is in use", n.Provider)
	case status == http.StatusConflict:
	case answered(err) && status != http.StatusTooEarly:
		c.journal.fail("valid request rejected", "a backup or its restore at %s: %v", n.Name, err)
	default:
		c.journal.say("  it got no verdict: %v", err)
	}
}

// lostBook is one provider's loss of every disk, and its way back.
type lostBook struct {
	*cluster
	member *pool.Member
	nodes  []*pool.Node
	// operator has the built-in credential from before the loss. stale has that token, and one that is revoked after the backup.
	operator *client.Client
	stale    []string
	// details are those of the operator's flights, by their ids. aloft is one of them.
	details map[string]string
	aloft   *client.Flight
	own     *provider
	// backup is made by hand. shipped is fetched from the store, and says that it has all that was acknowledged before reach.
	backup, shipped bytes.Buffer
	reach           time.Time
	late            []lateFlight
	// unanswered counts the late filings that failed, and may have been cleared.
	unanswered int
}

// loseBook must come after all traffic, since a restore replaces the credentials which that uses.
func (c *cluster) loseBook(ctx context.Context, providers []*provider) {
	c.random = rand.New(rand.NewPCG(c.seed, 1<<32))
	nodes := c.pool.NodesOf(oneOf(c.random, c.providers...))
	if c.minority() == 0 || !c.settle(ctx) { // A smaller pool stops without the provider.
		return
	}
	member, err := pool.OpenMember(filepath.Dir(nodes[0].Dir))
	if c.must(err); err != nil {
		return
	}
	l := &lostBook{cluster: c, member: member, nodes: nodes}
	l.own = providers[slices.IndexFunc(providers, func(p *provider) bool { return p.ID == member.ID })]
	if l.operator, err = member.Client(); err != nil {
		c.must(err)
		return
	}
	defer l.operator.Close()
	for _, step := range []func(context.Context) error{
		l.save, l.fileUntilLost, l.found, l.restoreInPart, l.restoreWhole, l.restoreShipped, l.confirmSubjects,
	} {
		stepCtx, cancel := context.WithTimeout(ctx, recoveryLimit)
		err := step(stepCtx)
		cancel()
		if err != nil && ctx.Err() == nil {
			c.journal.fail("restore", "%s: %v", member.ID, err)
		}
		if err != nil {
			return
		}
	}
}

func (l *lostBook) save(ctx context.Context) error {
	owner := l.operator
	l.operator = owner.WithToken(l.member.Credentials.Operator)
	details, _ := json.Marshal(map[string]string{"manifest": strings.Repeat("x", ballastBytes)}) // It holds only strings.
	for i := range ballastFlights {
		start := time.Now().Add(24*time.Hour + time.Duration(i)*time.Minute)
		place := client.Volume{Circle: &client.Circle{Center: [2]float64{0, 0}, RadiusM: 10}, FloorM: 100, CeilingM: 110, Start: start, End: start.Add(time.Minute)}
		if _, err := l.operator.File(ctx, fmt.Sprint("ballast-", i), client.FlightRequest{Volumes: []client.Volume{place}, Details: details}); err != nil {
			return err
		}
	}
	issued, err := owner.IssueCredential(ctx, client.CredentialRequest{Operator: "restoring"})
	if err != nil {
		return err
	}
	l.stale = []string{l.member.Credentials.Operator, issued.Token}
	if l.aloft, err = l.operator.Activate(ctx, "ballast-0"); err != nil {
		return err
	}
	if l.details, err = detailsOf(ctx, l.operator); err != nil {
		return err
	}
	return errors.Join(owner.Backup(ctx, &l.backup), owner.RevokeCredential(ctx, issued.ID))
}

func detailsOf(ctx context.Context, c *client.Client) (map[string]string, error) {
	details := map[string]string{}
	for flight, err := range c.Flights(ctx) {
		if err != nil {
			return details, err
		}
		details[flight.ID] = string(flight.Details)
	}
	return details, nil
}

func (l *lostBook) found(ctx context.Context) (err error) {
	l.journal.say("lose every disk of %s, and found its book again", l.member.ID)
	l.kill(l.nodes...)
	for _, n := range l.nodes {
		l.must(errors.Join(erase(n), node.RemoveMarks(n.Dir)))
	}
	l.heal(ctx)
	await(ctx, recoveryLimit, func() bool {
		statuses := l.statuses(ctx)
		return !slices.ContainsFunc(l.nodes, func(n *pool.Node) bool { return statuses[n] == nil || !statuses[n].Index.Ready })
	})
	if err := l.member.FoundBook(ctx); err != nil {
		return err
	}
	return l.demandRefusals(ctx, http.StatusServiceUnavailable)
}

// restoreInPart kills one node or all, once the restore has begun.
func (l *lostBook) restoreInPart(ctx context.Context) error {
	restoring, giveUp := context.WithCancel(ctx)
	defer giveUp()
	owner, ended := l.operator.WithToken(l.member.Credentials.Provider), make(chan struct{})
	go func() {
		defer close(ended)
		_, _ = l.member.Restore(restoring, bytes.NewReader(l.backup.Bytes())) // It may have ended in time.
	}()
	await(ctx, recoveryLimit, func() bool {
		status, err := owner.Status(ctx)
		begun := func(e client.ProviderEvent) bool { return e.Kind == client.EventRestore }
		return err == nil && (status.Book.Waiting == "" || slices.ContainsFunc(status.Events, begun))
	})
	victims := oneOf(l.random, l.nodes[:1], l.nodes)
	for _, n := range victims {
		n.Pause()
	}
	giveUp()
	l.kill(victims...)
	<-ended
	l.heal(ctx)
	if !l.settle(ctx) {
		return errors.New("it did not come back from a crash during a restore")
	}
	status, err := owner.Status(ctx)
	if err != nil {
		return err
	}
	l.journal.say("killed %v during the restore; the book now waits for %q", names(victims), status.Book.Waiting)
	return l.demandRefusals(ctx, http.StatusServiceUnavailable, http.StatusUnauthorized)
}

// demandRefusals asks every node, with each credential from before the loss.
func (l *lostBook) demandRefusals(ctx context.Context, statuses ...int) error {
	for _, n := range l.nodes {
		for _, token := range l.stale {
			once, err := client.New(client.Config{URLs: []string{n.URL}, Token: token, NoRetry: true})
			if err != nil {
				return err
			}
			_, err = once.Flight(ctx, l.aloft.ID)
			once.Close()
			if !slices.Contains(statuses, client.StatusOf(err)) {
				return fmt.Errorf("%s answered a credential from before the loss with %w, and not one of %v", n.Name, err, statuses)
			}
		}
	}
	return nil
}

func (l *lostBook) restoreWhole(ctx context.Context) error {
	return l.restoreFrom(ctx, l.backup.Bytes(), func(string) bool { return false })
}

// restoreFrom demands the flights of l.details, and no others but those that the backup may have too.
func (l *lostBook) restoreFrom(ctx context.Context, backup []byte, mayHave func(id string) bool) error {
	if _, err := l.member.Restore(ctx, bytes.NewReader(backup)); err != nil {
		return err
	}
	operator := l.operator.WithToken(l.member.Credentials.Operator)
	for i, n := range l.nodes {
		details, err := detailsOf(ctx, operator.At(i))
		var unnamed []string
		if lost, is := errors.AsType[*client.UnnamedError](err); is {
			unnamed = lost.Reservations
		} else if err != nil {
			return err
		}
		if err := l.accountForLate(details, unnamed); err != nil {
			return fmt.Errorf("%s %w", n.Name, err)
		}
		maps.DeleteFunc(details, func(id, _ string) bool { return l.details[id] == "" && mayHave(id) })
		if !maps.Equal(details, l.details) {
			return fmt.Errorf("%s lists other flights or details than the backup had: %d flights for %d", n.Name, len(details), len(l.details))
		}
	}
	if _, err := operator.EndWithSecret(ctx, l.aloft.Reservation, l.aloft.Pass, l.aloft.EndSecret); client.StatusOf(err) != http.StatusUnauthorized {
		return fmt.Errorf("a pass from before the loss got %w, and not 401", err)
	}
	return l.demandRefusals(ctx, http.StatusUnauthorized)
}

// confirmSubjects demands that a USS can file an intent only once the provider has confirmed its subjects.
func (l *lostBook) confirmSubjects(ctx context.Context) error {
	owner := l.operator.WithToken(l.member.Credentials.Provider)
	status, err := owner.Status(ctx)
	if err != nil || status.Upgrade != nil && status.Upgrade.BookVersion < 6 {
		return err
	}
	start := time.Now().Add(12 * time.Hour)
	place := client.Volume{Polygon: [][2]float64{{0, 0}, {0.001, 0}, {0, 0.001}}, FloorM: 100, CeilingM: 110, Start: start, End: start.Add(time.Minute)}
	once := *l.own
	once.unrecorded = once.once
	if err := (uss{&once}).put(ctx, uuid.NewString(), place); client.StatusOf(err) != http.StatusServiceUnavailable {
		return fmt.Errorf("an unconfirmed subject's intent got %w, and not 503", err)
	}
	if err := owner.ConfirmCredential(ctx, client.AllSubjects); err != nil {
		return err
	}
	return uss{l.own}.put(ctx, uuid.NewString(), place)
}
