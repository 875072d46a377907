package chaos

// This file runs an observer beside the faults, and now and then kills it or empties its disk.
// Its queries enter the history, so the checker holds them to the same promises as a node's.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/node"
	"github.com/airpact/airpact/internal/rig/check"
	"github.com/airpact/airpact/internal/rules/charter"
)

const (
	observeEvery, observesAtOnce = 50 * time.Millisecond, 32
	// An observer lives for between one and two of these.
	observerLife = 5 * time.Second
)

type observer struct {
	journal      *journal
	program, dir string
	client       *client.Client
	process      *exec.Cmd
	answers      atomic.Int64
}

// startObserver has the pool admit an observer, and runs it.
func (r *run) startObserver(ctx context.Context) (*observer, error) {
	c := r.cluster
	own, unnamed := os.Executable()
	port, taken := pool.FreeRange(0, 1)
	charters, unread := node.ReadCharters(c.pool.Nodes[0].Dir)
	proposer, unopened := c.member(c.providers[0])
	if err := errors.Join(unnamed, taken, unread, unopened); err != nil {
		return nil, err
	}
	o, address := &observer{journal: r.journal, program: cmp.Or(r.Binary, own), dir: filepath.Join(c.pool.Dir, "observer")}, fmt.Sprint("127.0.0.1:", port)
	if err := node.InitObserver(o.dir, "city", "", address, charters); err != nil {
		return nil, err
	}
	var card charter.Observer
	credential, err := os.ReadFile(filepath.Join(o.dir, node.FirstCredentialFile))
	if err := errors.Join(err, node.ReadJSON(filepath.Join(o.dir, node.ObserverCardFile), &card)); err != nil {
		return nil, err
	}
	if err := c.amend(ctx, proposer, c.providers, func(next *charter.Charter) { next.Observers = append(next.Observers, card) }); err != nil {
		return nil, err
	}
	o.client, err = client.New(client.Config{
		URLs: []string{"http://" + address}, Token: strings.TrimSpace(string(credential)), NoRetry: true,
		Transport: r.recorder.Transport(&http.Transport{MaxIdleConnsPerHost: observesAtOnce}, func(*http.Request) check.Caller {
			return check.Caller{Provider: card.PeerName(), Operator: "observer", Node: card.PeerName()}
		}),
	})
	if err != nil {
		return nil, err
	}
	return o, o.start()
}

func (o *observer) start() error {
	log, err := os.OpenFile(filepath.Join(o.dir, pool.LogFile), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	o.process = exec.Command(o.program, "observer", "run", "--dir", o.dir)
	o.process.Stderr, o.process.Env = log, append(os.Environ(), "AIRPACT_SNAPSHOT_BYTES=262144")
	return o.process.Start()
}

func (o *observer) kill() {
	if o.process.Process == nil {
		return
	}
	_, _ = o.process.Process.Kill(), o.process.Wait() // Its state says how it ended.
	if o.process.ProcessState.Exited() {
		o.journal.fail("crash", "the observer stopped by itself: %v", o.process.ProcessState)
	}
}

// watch queries the street at the observer, and harms it, until stop is closed.
func (o *observer) watch(ctx context.Context, s *street, stop <-chan struct{}) {
	var asking sync.WaitGroup
	defer asking.Wait()
	asking.Go(func() { often(stop, observeEvery, observesAtOnce, func() { o.query(ctx, s) }) })
	for random := rand.New(rand.NewPCG(s.seed, 0)); ; {
		select {
		case <-stop:
			return
		case <-time.After(observerLife + time.Duration(random.Int64N(int64(observerLife)))):
		}
		o.kill()
		wipe := random.IntN(2) == 0
		o.journal.say("killed the observer; emptied its disk: %t", wipe)
		var err error
		if wipe {
			err = os.RemoveAll(filepath.Join(o.dir, node.DataDir))
		}
		if err := errors.Join(err, o.start()); err != nil {
			o.journal.fail("crash", "the observer cannot be started: %v", err)
		}
	}
}

func (o *observer) query(ctx context.Context, s *street) (answered bool) {
	if _, err := o.client.Query(ctx, s.area(0, streetCells)); err != nil {
		return false
	}
	o.answers.Add(1)
	return true
}

// inspect demands that it answers once the pool is healed, and has found the state that the providers signed.
func (o *observer) inspect(ctx context.Context, s *street) {
	answers := await(ctx, recoveryLimit, func() bool { return o.query(ctx, s) })
	if status, err := o.client.Status(ctx); !answers && ctx.Err() == nil {
		o.journal.fail("no progress", "the observer answers no query in a healed pool: %+v, %v", status, err)
	}
}

// recall judges what the observer says of a period round each noted moment, unless it has no record of that.
func (o *observer) recall(ctx context.Context, p *past) {
	judged := 0
	for _, m := range p.noted() {
		covers := func(from, until time.Time) bool { return !m.at.Before(from) && m.at.Before(until) }
		period, err := o.client.HistoryDuring(ctx, m.at.Add(-time.Minute), m.at.Add(time.Microsecond), m.area)
		if err != nil || slices.ContainsFunc(period.Gaps, func(g client.Gap) bool { return covers(g.From, g.Until) }) {
			continue
		}
		judged++
		p.judge("the observer", m, slices.DeleteFunc(period.Holdings, func(h client.Holding) bool { return !covers(h.From, h.Until) }))
	}
	o.journal.say("judged %d periods of history at the observer", judged)
}
