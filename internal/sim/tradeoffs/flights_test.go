package tradeoffs

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/internal/geo"
	"github.com/airpact/airpact/internal/index"
	"github.com/airpact/airpact/internal/replica"
)

// parts holds, for each log, a plan's volumes in that log's regions.
type parts [providers]*geo.Plan

func (p parts) count() (n int) {
	for _, plan := range p {
		if plan != nil {
			n++
		}
	}
	return n
}

// flight is what its provider knows. Its writes take turns.
type flight struct {
	id       index.ID
	provider int
	plan     *geo.Plan
	parts    parts
	crossing bool
	tokens   [providers]index.Token
	seqs     [providers]uint64
	last     *write
}

type write struct {
	*flight
	to       *geo.Plan // nil cancels
	toParts  parts
	crosses  bool
	previous *write
	done     chan struct{}

	// held is when every log had answered, and decided when the outcome was in a log too.
	held, decided time.Time
	refused       bool
}

// design is one log, or one for each region.
type design struct {
	logs    []*group
	regions *geo.Regions
	// unrestored counts old plans that another flight took while a hold had replaced them.
	unrestored, commands atomic.Int64
}

// split returns a plan's parts, and the regions that it touches, its first one first.
func (d *design) split(plan *geo.Plan) (out parts, touched []int) {
	var volumes [providers][]geo.Volume
	for i := 0; plan != nil && i < plan.Len(); i++ {
		regions := d.regions.Touched(plan, i)
		if len(regions) == 0 {
			panic("a volume lies outside every region")
		}
		for _, r := range regions {
			if volumes[r] = append(volumes[r], plan.Volume(i)); !slices.Contains(touched, r) {
				touched = append(touched, r)
			}
		}
	}
	if !*perRegion {
		return parts{plan}, touched
	}
	for _, r := range touched {
		out[r] = plan
		if len(volumes[r]) < plan.Len() {
			out[r], _ = geo.NewPlan(volumes[r])
		}
	}
	return out, touched
}

func idOf(n int) index.ID {
	return index.NewID(binary.BigEndian.AppendUint64(make([]byte, 8), uint64(n)+1))
}

func (d *design) at(log int, f *flight) *member {
	return d.logs[log].members[f.provider**nodes+int(f.id[15])%*nodes]
}

func (d *design) propose(m *member, command []byte) (*index.Verdict, error) {
	d.commands.Add(1)
	for {
		v, err := m.Propose(context.Background(), command, replica.Ordinary)
		if errors.Is(err, replica.ErrOverloaded) {
			time.Sleep(time.Millisecond)
			continue
		} else if err != nil {
			return nil, err
		}
		verdict := v.(*index.Verdict)
		for old := m.g.acknowledged.Load(); old < verdict.Seq && !m.g.acknowledged.CompareAndSwap(old, verdict.Seq); {
			old = m.g.acknowledged.Load()
		}
		return verdict, nil
	}
}

// put makes plan, or nothing, the flight's part in one log.
func (d *design) put(log int, f *flight, plan *geo.Plan) (ok bool, err error) {
	m := d.at(log, f)
	basis := max(m.machine.Seq(), f.seqs[log])
	var command index.Command = &index.Close{ID: f.id, Basis: basis, State: index.Cancelled, Source: index.FromRaw}
	if plan != nil {
		command = &index.Commit{ID: f.id, Basis: basis, Kind: index.Reservation, Source: index.FromRaw, IfMatch: f.tokens[log], Plan: plan}
	}
	v, err := d.propose(m, index.Encode(command))
	if err != nil {
		return false, err
	}
	switch f.seqs[log] = v.Seq; {
	case plan == nil && (v.Outcome.OK() || v.Outcome == index.NotFound):
		f.tokens[log] = index.Token{}
	case v.Outcome.OK():
		f.tokens[log] = v.Entry.Token
	case v.Outcome != index.Refused:
		return false, fmt.Errorf("%v: %s", v.Outcome, v.Reason)
	}
	return v.Outcome != index.Refused, nil
}

// inEach runs do side by side for the logs that want picks.
func inEach(want func(log int) bool, do func(log int) error) error {
	var errs [providers]error
	var all sync.WaitGroup
	first := -1
	for log := range providers {
		if want(log) && first < 0 {
			first = log
		} else if want(log) {
			all.Go(func() { errs[log] = do(log) })
		}
	}
	if first >= 0 {
		errs[first] = do(first)
	}
	all.Wait()
	return errors.Join(errs[:]...)
}

// perform makes a write. Within one log that is one command. Across logs, the
// flight's provider places a hold in each at once, logs the decision in its own
// region, and then confirms or undoes the holds while no one waits.
func (d *design) perform(w *write) error {
	defer close(w.done)
	if w.previous != nil {
		<-w.previous.done
	}
	f, asked := w.flight, w.toParts
	if w.to == nil {
		asked, w.crosses = f.parts, f.crossing
	}
	var taken [providers]bool
	err := inEach(func(log int) bool { return asked[log] != nil }, func(log int) (err error) {
		taken[log], err = d.put(log, f, w.toParts[log])
		return err
	})
	for log := range asked {
		w.refused = w.refused || asked[log] != nil && !taken[log]
	}
	w.held = time.Now()
	twoPhase := w.toParts.count() > 1
	if twoPhase && !w.refused && err == nil {
		_, err = d.propose(d.at(f.provider, f), append([]byte{confirmation}, f.id[:]...))
	}
	if w.decided = time.Now(); err != nil {
		return err
	}
	if w.refused {
		return d.undo(f, taken)
	}
	old := f.parts
	f.plan, f.parts, f.crossing = w.to, w.toParts, w.crosses
	return inEach(func(log int) bool {
		return asked[log] == nil && old[log] != nil || twoPhase && asked[log] != nil && log != f.provider
	}, func(log int) (err error) {
		if asked[log] == nil {
			_, err = d.put(log, f, nil)
		} else {
			_, err = d.propose(d.at(log, f), append([]byte{confirmation}, f.id[:]...))
		}
		return err
	})
}

// undo puts back what the holds replaced. A real design would keep both plans
// until the decision, at more cost; this one counts the times that it mattered.
func (d *design) undo(f *flight, taken [providers]bool) error {
	var lost atomic.Bool
	err := inEach(func(log int) bool { return taken[log] }, func(log int) error {
		ok, err := d.put(log, f, f.parts[log])
		lost.CompareAndSwap(false, !ok)
		return err
	})
	if lost.Load() {
		d.unrestored.Add(1)
		f.plan = nil
	}
	return err
}

// query takes a barrier on each log that the area touches, and checks that it is fresh.
func (d *design) query(node int, area *geo.Plan, logs parts) error {
	return inEach(func(log int) bool { return logs[log] != nil }, func(log int) error {
		m := d.logs[log].members[node]
		want := m.g.acknowledged.Load()
		if err := m.Barrier(context.Background()); err != nil {
			return err
		}
		if m.machine.Seq() < want {
			return errors.New("a stale read")
		}
		if *search {
			m.machine.Query(area, index.ID{}, 10_000)
		}
		return nil
	})
}
