// Package chaos loads a pool of real processes while a seed picks faults, then
// heals it, reads everything back and judges every answer.
//
// The seed fixes the faults and the traffic, but not how the processes
// interleave, so a failure may take several runs to come back.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/rig/check"
	"github.com/airpact/airpact/internal/rig/sim"
)

// recoveryLimit is how long a healed pool may take to serve at every node.
const recoveryLimit = 45 * time.Second

// honestFor is the least time for which a run with every kind of fault has no liar.
const honestFor = 30 * time.Second

// The files that a failed run leaves beside the nodes' folders.
const (
	HistoryFile = "history.gob"
	ReportFile  = "report.txt"
)

// Config describes a run.
type Config struct {
	Seed     uint64
	Duration time.Duration
	// Scenario and Scale choose the load that runs beside the contended flights. A scale of 0 is none.
	Scenario string
	Scale    float64
	// Faults names the kinds to draw from; by default all.
	Faults []string
	// Pool describes the pool to start. An empty Dir means a temporary one, removed if the run passes.
	Pool pool.Options
	// Binary is the program that nodes run; by default this process's.
	Binary string
	// Outside is a running pool to load instead. Its faults are someone else's to make.
	Outside []client.PoolProvider
	// Progress gets a line for each fault.
	Progress io.Writer
	// Began, if set, is called once the set-up is done. A fault before then fails the run.
	Began func()
}

// Result is the outcome of a run.
type Result struct {
	Seed   uint64
	Faults int
	// Stall is the longest time in which no flight was cleared although the faults left a majority.
	Stall Stall
	// Recovery is the longest wait for a clearance after a majority came back.
	Recovery Stall
	// CalmStall is the longest calm time for which a node that should have cleared flights did not.
	CalmStall time.Duration
	// Hiccup is the longest time for which the machine did not run the clients.
	Hiccup Stall
	Check  *check.Report
	// ObstacleAnswers counts the answers about restrictions, hazards, closures and standard intents that were judged.
	ObstacleAnswers int
	// BridgedAnswers counts those about the sky of flights that the MAVLink bridge reported.
	BridgedAnswers int
	// RevokedUses counts the 401s after a revocation was answered, and LateWrites the overtaken writes to subscriptions that did not land.
	RevokedUses, LateWrites int
	// RevokedPasses counts the 401s for passes that a revoked credential had read.
	RevokedPasses int
	// SharedQueries counts the queries that were made together, and judged as the Go client returned them.
	SharedQueries int
	// Detours counts the flights that took one and then repeated their request, and Missions those that were read back.
	Detours, Missions int
	// Exits counts the caught drones that took a way out.
	Exits int
	// Tracks counts the tracks that were judged.
	Tracks int
	// ZoneAnswers counts the queries beside imports of geozones, and Timelines the timelines, that were judged.
	ZoneAnswers, Timelines int
	// Reversals counts the calls that were repeated after a colleague had reversed them.
	Reversals int
	// ShiftedQueues counts the queues of flights that were stopped, shifted both ways and cancelled.
	ShiftedQueues int
	// Races counts the requests that raced a ground stop, a pad or a shift.
	Races int
	// ShutOuts counts the drones that kept their sky with a replaced pass.
	ShutOuts int
	// Recalled counts the answers of history that were judged, and NoRecords those that said that the node had none.
	Recalled, NoRecords int
	// Tiers counts the answers that could have had only one tier, and ProgressShown the nodes that had to clear a flight under faults.
	Tiers, ProgressShown int
	// Failures are what went wrong outside the history: a missed obstacle, a crash, a slow answer, no progress.
	Failures []string
	// Kept is the folder with the nodes' disks and logs, if it was kept.
	Kept string
}

// OK reports whether the pool kept every promise.
func (r *Result) OK() bool { return len(r.Failures) == 0 && r.Check.OK() }

func (r *Result) String() string {
	lines := append([]string{
		r.Check.String(),
		fmt.Sprintf("judged %d answers about restrictions, hazards, closures and standard intents, and %d shared queries", r.ObstacleAnswers, r.SharedQueries),
		fmt.Sprintf("judged %d answers about bridged flights, and %d tracks", r.BridgedAnswers, r.Tracks),
		fmt.Sprintf("%d uses of revoked credentials and %d of their passes were refused, and %d late writes to subscriptions did not land", r.RevokedUses, r.RevokedPasses, r.LateWrites),
		fmt.Sprintf("%d drones kept their sky with a replaced pass", r.ShutOuts),
		fmt.Sprintf("repeated %d calls that a colleague had reversed, shifted %d queues of flights, and judged %d races", r.Reversals, r.ShiftedQueues, r.Races),
		fmt.Sprintf("%d flights took a detour and repeated their request, %d missions were read back, and %d drones took a way out", r.Detours, r.Missions, r.Exits),
		fmt.Sprintf("judged %d queries beside imports, %d timelines and %d answers of history; %d more had no record", r.ZoneAnswers, r.Timelines, r.Recalled, r.NoRecords),
		fmt.Sprintf("judged %d tiers, and %d times a node cleared a flight while faults were held for it", r.Tiers, r.ProgressShown),
	}, r.Failures...)
	lines = append(lines, "longest stall with a majority: "+r.Stall.String(), fmt.Sprint("longest stall at one node while the machine was calm: ", r.CalmStall.Round(beat)))
	if r.Recovery.Length > 0 {
		lines = append(lines, "longest wait once a majority was back: "+r.Recovery.String())
	}
	if r.Hiccup.Length > 100*time.Millisecond {
		lines = append(lines, "the machine itself held up the clients for "+r.Hiccup.String())
	}
	if r.Kept != "" {
		lines = append(lines, "disks and logs are in "+r.Kept)
	}
	verdict := map[bool]string{true: "passed", false: "FAILED"}[r.OK()]
	return strings.Join(append(lines, fmt.Sprintf("seed %d %s after %d faults", r.Seed, verdict, r.Faults)), "\n")
}

// run is one run's state.
type run struct {
	Config
	journal   *journal
	recorder  *check.Recorder
	providers []*provider
	past      *past
	cluster   *cluster // nil for an outside pool
	shared    bool     // the pool held reservations before the run
}

// Run makes one run. Its error means that the run could not be made; what the
// pool did wrong is in the result.
func Run(ctx context.Context, config Config) (result *Result, err error) {
	kinds, err := config.validate()
	if err != nil {
		return nil, err
	}
	temporary := config.Pool.Dir == ""
	if temporary {
		if config.Pool.Dir, err = os.MkdirTemp("", fmt.Sprintf("airpact-chaos-%d-", config.Seed)); err != nil {
			return nil, err
		}
	}
	r := &run{Config: config, journal: newJournal(config.Progress), recorder: check.NewRecorder()}
	if err := r.perform(ctx, kinds); err != nil {
		if temporary && ctx.Err() != nil {
			return nil, errors.Join(err, os.RemoveAll(config.Pool.Dir))
		}
		return nil, fmt.Errorf("%w (the nodes' logs are in %s)", err, config.Pool.Dir)
	}
	history := r.recorder.History()
	result = r.journal.result(config.Seed)
	history.SetFaults(check.Faults{
		Isolated: r.journal.isolated, Down: r.journal.down, Lying: r.journal.lying, Certifying: r.journal.certifying, FastClocks: r.journal.fastClocks,
	})
	result.Check = check.Judge(history, check.Options{Shared: r.shared, Faults: history.Faults()})
	if result.OK() && temporary {
		return result, os.RemoveAll(config.Pool.Dir)
	}
	result.Kept = config.Pool.Dir
	return result, r.keep(result, history)
}

func (c *Config) validate() ([]kind, error) {
	if c.Duration <= 0 {
		return nil, errors.New("the duration must be above zero")
	}
	if c.Outside != nil && (len(c.Outside) == 0 || slices.ContainsFunc(c.Outside, func(p client.PoolProvider) bool { return len(p.Region) < 3 })) {
		return nil, errors.New("the pool must list its providers, each with a region")
	}
	if c.Scale != 0 {
		if err := c.load().Validate(); err != nil {
			return nil, err
		}
	}
	return findKinds(c.Faults)
}

// draws reports whether the run may make a kind of fault.
func (c *Config) draws(name string) bool {
	kinds, _ := findKinds(c.Faults)
	return slices.ContainsFunc(kinds, func(k kind) bool { return k.name == name })
}

func (c *Config) load() sim.Config {
	load := sim.NewConfig(c.Scenario, c.Scale, c.Seed, c.Duration)
	load.Progress = io.Discard
	return load
}

func (r *run) perform(ctx context.Context, kinds []kind) (err error) {
	described := slices.Clone(r.Outside)
	if described == nil {
		if r.cluster, err = startCluster(ctx, &r.Config, r.journal); err != nil {
			return err
		}
		defer r.cluster.stop()
		described = r.cluster.pool.Describe().Providers
	}
	for i, p := range described {
		connected, err := connect(ctx, p, r.recorder, r.journal)
		if err != nil {
			return err
		}
		defer connected.close(ctx)
		described[i] = connected.PoolProvider
		if r.cluster != nil {
			if connected.signer, err = pool.Signer(r.Pool.Dir, p.ID); err != nil {
				return err
			}
		}
		r.providers = append(r.providers, connected)
	}
	found, err := r.providers[0].emergency.QueryPage(ctx, client.QueryRequest{Area: r.metro()})
	if err != nil {
		return fmt.Errorf("query the pool before the run: %w", err)
	}
	r.shared = len(found.Reservations) > 0

	street := newStreet(r.providers, r.Seed)
	r.past = &past{street: street, journal: r.journal}
	streams, err := street.listen(ctx)
	if err != nil {
		return err
	}
	defer streams.close()
	if err := r.underLoad(ctx, described, street, kinds); err != nil {
		return err
	}
	if err := r.readBack(ctx, street, streams); err != nil && ctx.Err() == nil {
		r.journal.fail("no progress", "once healed: %v", err)
	}
	if r.cluster != nil {
		r.past.checkUnwatched(ctx, r.cluster.interruptions, recoveryLimit)
		r.past.recallOnceHealed(ctx, r.cluster.snapshots())
		r.cluster.inspect(ctx)
		r.cluster.awaitRightTime(ctx)
		if r.draws("restore") {
			streams.close()
			r.cluster.loseBook(ctx, street.providers)
		}
	}
	return ctx.Err()
}

// underLoad runs the faults and the traffic, and returns when every request has.
func (r *run) underLoad(ctx context.Context, described []client.PoolProvider, s *street, kinds []kind) error {
	var traffic sync.WaitGroup
	defer traffic.Wait()
	if r.Scale > 0 {
		begun := make(chan error, 2)
		traffic.Go(func() {
			_, err := sim.Drive(ctx, r.load(), described, r.recorder, func() { begun <- nil })
			begun <- err
		})
		if err := <-begun; err != nil {
			return fmt.Errorf("preload the pool: %w", err)
		}
	}
	stop := make(chan struct{})
	defer close(stop)
	r.journal.begin()
	if r.Began != nil {
		r.Began()
	}
	defer r.journal.end()
	traffic.Go(func() { r.journal.watchMachine(stop) })
	traffic.Go(func() { s.contend(ctx, stop) })
	traffic.Go(func() { s.probe(ctx, stop, r.journal) })
	if r.cluster == nil {
		pause(ctx, r.Duration)
		return nil
	}
	keepsRoutes, err := s.keepsRoutes(ctx)
	if err != nil {
		return err
	}
	traffic.Go(func() { s.overtake(ctx, stop, r.journal) })
	traffic.Go(func() { r.past.recall(ctx, stop) })
	// These take every verdict for final, and a liar can undo a bare majority's.
	var trusting sync.WaitGroup
	honest := make(chan struct{})
	trusting.Go(func() { s.churn(ctx, honest, r.journal) })
	trusting.Go(func() { s.share(ctx, honest, r.journal) })
	trusting.Go(func() { r.past.record(ctx, honest) })
	trusting.Go(func() { s.reimport(ctx, honest, r.journal) })
	trusting.Go(func() { s.repeatReversed(ctx, honest, r.journal) })
	if keepsRoutes {
		trusting.Go(func() { s.goRound(ctx, honest, r.journal) })
		trusting.Go(func() { s.leave(ctx, honest, r.journal) })
		trusting.Go(func() { s.retrace(ctx, honest, r.journal) })
		trusting.Go(func() { s.fetchMissions(ctx, honest, r.journal) })
	}
	trusting.Go(func() { s.shutOut(ctx, honest, r.journal) })
	trusting.Go(func() { s.runRaces(ctx, honest, r.journal) })
	trusting.Go(func() { s.persist(ctx, honest, r.journal) })
	if len(r.providers) > 1 {
		trusting.Go(func() { s.assure(ctx, honest, r.journal) })
		trusting.Go(func() { s.flyBridged(ctx, honest, r.journal) })
		trusting.Go(func() { s.obstruct(ctx, honest, r.journal) })
		trusting.Go(func() { s.shiftQueues(ctx, honest, r.journal) })
	}
	r.cluster.beforeLie = sync.OnceFunc(func() {
		close(honest)
		trusting.Wait()
	})
	defer r.cluster.beforeLie()
	liesFrom := time.Now()
	if len(r.Faults) == 0 { // Less is judged beside a liar, so by default it comes late.
		liesFrom = liesFrom.Add(max(honestFor, r.Duration*2/3))
	}
	r.cluster.torment(ctx, kinds, liesFrom, time.Now().Add(r.Duration))
	return nil
}

func (r *run) keep(result *Result, history *check.History) error {
	if err := os.MkdirAll(result.Kept, 0o700); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(result.Kept, HistoryFile))
	if err != nil {
		return err
	}
	report := strings.Join(r.journal.lines, "\n") + "\n" + result.String() + "\n"
	return errors.Join(history.Save(file), file.Close(), os.WriteFile(filepath.Join(result.Kept, ReportFile), []byte(report), 0o600))
}

// pause reports whether ctx is still live after d.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
