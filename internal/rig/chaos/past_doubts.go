package chaos

// This file judges the doubts in answers of history. A date may be in doubt only if the log stalled,
// or if a plan came and went between two readings. Either doubt must end once the log runs.

import (
	"errors"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
)

const (
	// longestWait is how long the manual lets a change wait before its date is in doubt.
	longestWait = 2 * time.Second
	// A node is brisk while it clears a probe within promptAnswer, at least once in each promptEvery.
	// A date is settled by three readings in a row, which then take under 1.5 s.
	promptAnswer, promptEvery = 200 * time.Millisecond, 600 * time.Millisecond
)

// checkDoubts takes a holding of a flight whose timeline is whole.
func (p *past) checkDoubts(h client.Holding, steps []client.Step) error {
	if h.FromLatest.IsZero() && h.UntilLatest.IsZero() {
		return nil
	}
	i := slices.IndexFunc(steps, func(s client.Step) bool { return s.Token == h.Token && s.State == h.State })
	if i < 0 || i == len(steps)-1 {
		return errors.New("the flight never held its sky in that version")
	}
	came, went, start := steps[i], steps[i+1], h.Volumes[0].Start
	if !h.FromLatest.IsZero() && (h.FromLatest.Sub(came.At) <= longestWait || p.ranWithin(h.From, h.FromLatest)) {
		return errors.New("no stall explains the doubt of its start")
	}
	fleeting := !h.Until.After(latestOf(start, came.At, came.AtLatest))
	switch {
	case h.UntilLatest.IsZero():
	case h.Until.Before(went.At), h.Until.After(latestOf(went.At, went.AtLatest)):
		return errors.New("the doubt of its end does not begin at the timeline's date")
	case !fleeting && h.UntilLatest.Sub(went.At) <= longestWait, p.ranWithin(h.Until, h.UntilLatest):
		return errors.New("no stall explains the doubt of its end")
	}
	return nil
}

func latestOf(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// ranWithin reports whether, for some longestWait of a period, the clocks were right and all the nodes of a majority were brisk.
func (p *past) ranWithin(from, to time.Time) (ran bool) {
	j := p.journal
	j.locked(func() {
		for at := latestOf(from, j.from); !ran && to.Sub(at) >= longestWait && time.Since(at) > 0; at = at.Add(promptAnswer) {
			brisk, end := 0, at.Add(longestWait)
			for _, provider := range p.providers {
				if !slices.ContainsFunc(provider.Nodes, func(n client.PoolNode) bool { return !isBrisk(j.prompt[n.Name], at, end) }) {
					brisk++
				}
			}
			ran = brisk > len(p.providers)/2 && !near(j.misdated, at) && !near(j.misdated, end)
		}
	})
	return ran
}

// isBrisk takes the times of a node's prompt answers, in order.
func isBrisk(answers []time.Time, from, to time.Time) bool {
	i, _ := slices.BinarySearchFunc(answers, from, time.Time.Compare)
	for ; i > 0 && i < len(answers) && answers[i].Sub(answers[i-1]) <= promptEvery; i++ {
		if answers[i].After(to) {
			return true
		}
	}
	return false
}
