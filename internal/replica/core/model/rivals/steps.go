package main

import (
	"fmt"
	"slices"
	"strings"
)

// A Kind is one of the things that can happen.
type Kind uint8

const (
	CastVote Kind = iota
	Open
	Extend
	Claim
	Vacate
	Take
	GiveWay
	Drop
	Suffer
	BeginRead
	Reply
	kindCount
)

// A Step is one thing that happens. Each kind uses only some of the fields.
type Step struct {
	Kind      Kind
	Who       ID
	Candidate ID
	Term      Term
	Log       Log
	Fault     Fault
	Trick     Trick
	Unheard   Set[ID]
}

// do takes a step if the rules allow it, and otherwise changes nothing.
func (s *State) do(st Step) bool {
	if st.Log >= s.Logs {
		return false
	}
	switch st.Kind {
	case CastVote:
		return s.vote(st.Who, st.Candidate, st.Term)
	case Open:
		return s.open(st.Who, st.Term, st.Log, st.Trick, st.Unheard)
	case Extend:
		return s.extend(st.Log, st.Trick)
	case Claim, Vacate:
		return s.claim(st.Log, st.Who, st.Kind == Vacate, st.Trick)
	case Take:
		return s.takeRun(st.Who, st.Log)
	case GiveWay:
		return s.giveWay(st.Who, st.Log)
	case Drop:
		return s.release(st.Who)
	case Suffer:
		return s.suffer(st.Who.provider(), st.Fault)
	case BeginRead:
		return s.beginRead()
	default:
		return s.reply(st.Who)
	}
}

func (st Step) makesEntry() bool { return st.Kind >= Open && st.Kind <= Vacate }

// steps appends the steps of one kind that are within the bounds and might be allowed.
func (s *State) steps(kind Kind, list []Step) []Step {
	withTricks := func(st Step) {
		for ; st.Trick == Plain || s.Tricks && s.Liar && st.Trick <= Withhold; st.Trick++ {
			list = append(list, st)
		}
	}
	switch {
	case kind == CastVote:
		for epoch := range s.Epochs + 1 {
			for number := range s.Terms + 1 - min(epoch, 1) {
				if t := termOf(epoch, number); t > 1 {
					list = s.voteSteps(t, list)
				}
			}
		}
	case kind == Open && !s.full():
		for i, v := range s.votes() {
			if s.firstVoteFor(v) != i {
				continue
			}
			for l := range s.Logs {
				withTricks(Step{Kind: kind, Who: v.Candidate, Term: v.Term, Log: l})
				for p := 0; v.Term.isRecovery() && p < s.honest().size(); p++ {
					withTricks(Step{Kind: kind, Who: v.Candidate, Term: v.Term, Log: l, Unheard: idsOf(p)})
				}
			}
		}
	case kind == Extend && !s.full():
		for l := range s.Logs {
			withTricks(Step{Kind: kind, Log: l})
		}
	case (kind == Claim || kind == Vacate && s.Epochs > 0) && s.Claims && !s.full():
		for l := range s.Logs {
			for id := range s.Made.all() {
				withTricks(Step{Kind: kind, Who: id, Log: l})
			}
		}
	case kind == Take, kind == GiveWay && s.Liar:
		for id := range s.Running.all() {
			for l := range s.Logs {
				list = append(list, Step{Kind: kind, Who: id, Log: l})
			}
		}
	case kind == Drop, kind == Reply && s.ReadAt != 0:
		for id := range s.Running.all() {
			list = append(list, Step{Kind: kind, Who: id})
		}
	case kind == Suffer && s.NewIDs > 0:
		for id := range s.honest().all() {
			for f := range Move + 1 {
				list = append(list, Step{Kind: kind, Who: id, Fault: f})
			}
		}
	case kind == BeginRead:
		list = append(list, Step{Kind: kind})
	}
	return list
}

func (s *State) voteSteps(t Term, list []Step) []Step {
	var candidates Set[ID]
	if s.Liar {
		candidates = setOf(liar)
	}
	for _, v := range s.votes() {
		if v.Term == t {
			candidates |= setOf(v.Candidate)
		}
	}
	for id := range s.Running.all() {
		for candidate := range (candidates | setOf(id)).all() {
			if t >= s.Nodes[id].Term && (!s.LiarLeads || candidate == liar) {
				list = append(list, Step{Kind: CastVote, Who: id, Candidate: candidate, Term: t})
			}
		}
	}
	return list
}

func (s *State) firstVoteFor(like Vote) int {
	for i, v := range s.votes() {
		if v.Candidate == like.Candidate && v.Term == like.Term {
			return i
		}
	}
	return -1
}

// replay returns the state after a trace. It skips the steps that are not allowed.
func replay(c *Config, trace []Step) State {
	s := found(c)
	for _, st := range trace {
		s.do(st)
	}
	return s
}

// String names the ids of provider A as A, A' and A”.
func (id ID) String() string {
	if id == liar {
		return "the liar"
	}
	return string(rune('A'+id.provider())) + strings.Repeat("'", int(id)%idsEach)
}

func (t Term) String() string { return fmt.Sprintf("%d.%d", t.epoch(), t.number()) }

// describe tells a trace in words.
func describe(c *Config, trace []Step) string {
	var text strings.Builder
	s := found(c)
	for _, st := range trace {
		made := s.Logs
		if !s.do(st) {
			continue
		}
		author := s.Tree[made].Leader.String()
		switch st.Trick {
		case Forge:
			author = "the liar, in the name of " + author + ","
		case Withhold:
			author = "the liar, settling nothing,"
		default:
		}
		text.WriteString("  " + [kindCount]string{
			CastVote:  fmt.Sprintf("%v votes for %v in term %v", st.Who, st.Candidate, st.Term),
			Open:      fmt.Sprintf("%s opens term %v with entry %d after %d", author, st.Term, made, st.Log),
			Extend:    fmt.Sprintf("%s makes entry %d after %d", author, made, st.Log),
			Claim:     fmt.Sprintf("%s logs the claim of %v as entry %d after %d", author, st.Who, made, st.Log),
			Vacate:    fmt.Sprintf("%s vacates the seat of %v in entry %d after %d", author, st.Who, made, st.Log),
			Take:      fmt.Sprintf("%v takes log %d", st.Who, st.Log),
			GiveWay:   fmt.Sprintf("%v gives way to the committed log %d", st.Who, st.Log),
			Drop:      fmt.Sprintf("%v releases its last entry", st.Who),
			Suffer:    fmt.Sprintf("%v %s", st.Who, [...]string{"reboots", "is wiped", "is restored", "starts a sibling"}[st.Fault]),
			BeginRead: "a read begins",
			Reply:     fmt.Sprintf("%v replies to the read", st.Who),
		}[st.Kind])
		if st.Kind == Open && st.Term.isRecovery() {
			fmt.Fprintf(&text, ", and seats %v", slices.Collect(s.Tree[made].Seats.all()))
		}
		text.WriteString("\n")
	}
	return text.String()
}
