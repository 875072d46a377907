package main

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A Result is what a search found.
type Result struct {
	Count    int  // This many states were seen, or walks were made.
	Depth    int  // Every trace of up to this many steps was tried.
	Finished bool // Every state within the bounds was seen.
	Trace    []Step
	Err      error
}

// A link says how a state was first reached, from a state of the level before.
type link struct {
	from uint32
	step Step
}

// exhaust searches breadth first. It gives up at the deadline, or when its table of fingerprints is nearly full.
func exhaust(c *Config, tableBits int, deadline time.Time) (r Result) {
	seen := make(table, 1<<tableBits)
	levels := [][]link{{{}}}
	var count atomic.Int64
	var stop atomic.Bool
	var lock sync.Mutex
	for len(levels[r.Depth]) > 0 && !stop.Load() {
		var cursor atomic.Int64
		var next []link
		inParallel(func(int) {
			var mine []link
			var steps []Step
			var s, after State
			for i := int(cursor.Add(1) - 1); i < len(levels[r.Depth]) && !stop.Load(); i = int(cursor.Add(1) - 1) {
				trace := traceTo(levels, i)
				s, steps = replay(c, trace), steps[:0]
				for kind := range kindCount {
					steps = s.steps(kind, steps)
				}
				after = s
				for _, st := range steps {
					if !after.do(st) {
						continue
					}
					if seen.insert(after.fingerprint()) {
						mine = append(mine, link{uint32(i), st})
						if err := after.checkOnce(seen); err != nil && !stop.Swap(true) {
							r.Trace, r.Err = slices.Concat(trace, []Step{st}), err
						}
						if n := count.Add(1); n%4096 == 0 && (n > int64(len(seen))/4*3 || time.Now().After(deadline)) {
							stop.Store(true)
						}
					}
					after = s
				}
			}
			lock.Lock()
			defer lock.Unlock()
			next = append(next, mine...)
		})
		if !stop.Load() {
			levels = append(levels, next)
			r.Depth++
		}
	}
	r.Count, r.Finished = int(count.Load())+1, !stop.Load()
	return r
}

// checkOnce checks progress only the first time that it meets these logs, since old signatures play no part in it.
func (s *State) checkOnce(seen table) error {
	if err := s.checkSafety(); err != nil || s.OnlySafety {
		return err
	}
	bare := State{Config: s.Config, Tree: s.Tree, Logs: s.Logs, Made: s.Made, Running: s.Running}
	bare.BeforeRead.Certified = setOf(s.lastCertified())
	for id := range s.Made.all() {
		n := &s.Nodes[id]
		bare.Nodes[id] = Node{Machine: n.Machine, Term: termOf(n.Term.epoch(), 0), Log: n.Log, HasProof: n.HasProof}
	}
	if seen.insert(^bare.fingerprint()) {
		return s.checkProgress()
	}
	return nil
}

// traceTo returns the steps that lead to a state of the last level.
func traceTo(levels [][]link, i int) []Step {
	trace := make([]Step, 0, len(levels))
	for depth := len(levels) - 1; depth > 0; depth-- {
		trace = append(trace, levels[depth][i].step)
		i = int(levels[depth][i].from)
	}
	slices.Reverse(trace)
	return trace
}

// walk makes random runs until the deadline, and returns the first that fails, shortened.
func walk(c *Config, seed uint64, deadline time.Time) (r Result) {
	var count atomic.Int64
	var stop atomic.Bool
	inParallel(func(worker int) {
		random := rand.New(rand.NewPCG(seed, uint64(worker)))
		for !stop.Load() && time.Now().Before(deadline) {
			count.Add(1)
			if trace := walkOnce(c, random); trace != nil && !stop.Swap(true) {
				r.Trace, r.Err = shrink(c, trace)
			}
		}
	})
	r.Count = int(count.Load())
	return r
}

// walkOnce draws its own weights for the kinds of step. Several nodes often take the same step in a row,
// and new entries and near terms are favoured, because quorums would otherwise be rare.
func walkOnce(c *Config, random *rand.Rand) (trace []Step) {
	var kinds []Kind
	for kind, most := range [kindCount]int{CastVote: 4, Open: 8, Extend: 3, Claim: 4, Vacate: 1, Take: 8, GiveWay: 3, Drop: 4, Suffer: 3, BeginRead: 1, Reply: 2} {
		kinds = append(kinds, slices.Repeat([]Kind{Kind(kind)}, 1+random.IntN(most))...)
	}
	s, together := found(c), 0.4+0.55*random.Float64()
	var steps []Step
	for range 150 {
		steps = s.steps(kinds[random.IntN(len(kinds))], steps[:0])
		highest := Term(0)
		for id := range s.Made.all() {
			highest = max(highest, s.Nodes[id].Term)
		}
		for len(steps) > 0 {
			i := random.IntN(len(steps))
			st := steps[i]
			steps[i], steps = steps[len(steps)-1], steps[:len(steps)-1]
			far := st.Term > highest+1 && (st.Term != termOf(highest.epoch()+1, 0) || random.IntN(4) > 0)
			old := (st.Kind == Take || st.Kind >= Extend && st.Kind <= Vacate) && st.Log+1 < s.Logs && random.IntN(3) > 0
			if st.Kind == CastVote && far && random.IntN(30) > 0 || old || st.Trick != Plain && random.IntN(8) > 0 || !s.do(st) {
				continue
			}
			trace = append(trace, st)
			if st.makesEntry() && random.IntN(3) > 0 {
				st = Step{Kind: Take, Log: s.Logs - 1}
			}
			for id := range s.Running.all() {
				shared := st.Kind == Take || st.Kind == CastVote || st.Kind == Reply || st.Kind == Drop
				st.Who = id
				if shared && random.Float64() < together && s.do(st) {
					trace = append(trace, st)
				}
			}
			if s.checkSafety() != nil || random.IntN(4) == 0 && s.checkProgress() != nil {
				return trace
			}
			break
		}
	}
	return nil
}

// shrink drops steps from a failing trace for as long as it still fails.
func shrink(c *Config, trace []Step) ([]Step, error) {
	for i := len(trace) - 1; i >= 0; i-- {
		shorter := without(c, trace, i)
		if s := replay(c, shorter); s.check() != nil {
			trace, i = shorter, len(shorter)
		}
	}
	s := replay(c, trace)
	return trace, s.check()
}

// without drops one step, renumbers the entries, and drops the steps that are then not allowed.
func without(c *Config, trace []Step, drop int) (shorter []Step) {
	s := found(c)
	renamed := []Log{0}
	for i, st := range trace {
		st.Log = renamed[st.Log]
		name := st.Log
		if i != drop && s.do(st) {
			shorter, name = append(shorter, st), s.Logs-1
		}
		if st.makesEntry() {
			renamed = append(renamed, name)
		}
	}
	return shorter
}

// inParallel runs a worker on every processor, and waits for them all.
func inParallel(work func(worker int)) {
	var group sync.WaitGroup
	for worker := range runtime.GOMAXPROCS(0) {
		group.Go(func() { work(worker) })
	}
	group.Wait()
}
