package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// named turns "A", "A'" or "L" into an id. L is the liar.
func named(name string) ID {
	if name == "L" {
		return liar
	}
	return ID(int(name[0]-'A')*idsEach + len(name) - 1)
}

func each(names string, st Step) (steps []Step) {
	for name := range strings.FieldsSeq(names) {
		st.Who = named(name)
		steps = append(steps, st)
	}
	return steps
}

func vote(names, candidate string, t Term) []Step {
	return each(names, Step{Kind: CastVote, Candidate: named(candidate), Term: t})
}
func opens(leader string, t Term, after Log) []Step {
	return each(leader, Step{Kind: Open, Term: t, Log: after})
}
func signs(after Log) []Step               { return []Step{{Kind: Extend, Log: after}} }
func claims(name string, after Log) []Step { return each(name, Step{Kind: Claim, Log: after}) }
func giveWay(name string, l Log) []Step    { return each(name, Step{Kind: GiveWay, Log: l}) }
func take(names string, l Log) []Step      { return each(names, Step{Kind: Take, Log: l}) }
func release(names string) []Step          { return each(names, Step{Kind: Drop}) }
func suffer(names string, f Fault) []Step  { return each(names, Step{Kind: Suffer, Fault: f}) }
func read(names string) []Step {
	return append([]Step{{Kind: BeginRead}}, each(names, Step{Kind: Reply})...)
}

var epoch1, epoch2 = termOf(1, 0), termOf(2, 0)

func pool(lies bool) *Config {
	return &Config{Liar: lies, Entries: 14, NewIDs: 10, Wiped: 5, Restored: 5, Moved: 5, Claims: true, Late: true, Read: true}
}

// A story goes wrong without one rule, and right with it. Entries are numbered from 1 as they are made.
// Term 1 is led by the liar, or by A if there is none.
type story struct {
	name  string
	rule  Rule
	liar  bool
	wrong string // The error contains these words.
	steps [][]Step
}

var stories = []story{
	{"a seat votes twice", OneVote, false, "forks", [][]Step{
		vote("A B C", "A", 2), vote("D E C", "D", 2), opens("A", 2, 0), opens("D", 2, 0),
	}},
	{"the liar wins with a branch of equal length", Cover, true, "undone", [][]Step{
		signs(0), signs(0), take("A B C", 1), vote("A B", "L", 2), opens("L", 2, 2),
	}},
	{"the liar rewrites its own term", OnlyForward, true, "undone", [][]Step{
		signs(0), signs(0), take("A B C", 1), take("A B", 2),
	}},
	{"a seat acknowledges a term that it has left", KeepPromise, true, "undone", [][]Step{
		signs(0), vote("C D", "L", 2), take("A B C", 1), opens("L", 2, 0),
	}},
	{"an old entry is counted in a new term", SameTerm, true, "undone", [][]Step{
		signs(0), vote("A B", "L", 2), opens("L", 2, 0), vote("A B", "L", 3), opens("L", 3, 1), take("A B C", 3),
	}},
	{"the liar forks and falls silent", Release, true, "no election", [][]Step{
		signs(0), signs(0), take("A B", 1), take("C D", 2),
	}},
	{"a seat believes the liar and one other", NeedProof, true, "undone", [][]Step{
		signs(0), take("A B C", 1), vote("C D", "L", 2), release("C"), vote("C D", "L", 3), opens("L", 3, 0),
	}},
	{"the liar votes twice, and so two honest seats win one term", BlameVoter, true, "undone", [][]Step{
		vote("A B", "A", 2), vote("C D", "C", 2), opens("A", 2, 0), opens("C", 2, 0), signs(1), take("B D", 3),
		vote("B C", "L", 3), release("B B"), vote("B C", "L", 4), opens("L", 4, 2),
	}},
	{"one provider lacks a certified entry", TwoLack, true, "undone", [][]Step{
		signs(0), signs(0), take("A B C", 1), vote("C D", "L", 2), release("C"), vote("C D", "L", 3), opens("L", 3, 0),
	}},
	{"old votes are offered as proof of a lack", LaterVotes, true, "undone", [][]Step{
		vote("A B", "L", 2), opens("L", 2, 0), opens("L", 2, 0), take("A B C", 1),
		vote("C", "L", 3), release("C"), vote("C D", "L", 4), opens("L", 4, 0),
	}},
	{"the seat that must release has the shorter branch, and so gets no votes", ShareVotes, true, "no election", [][]Step{
		signs(0), signs(0), signs(2), take("A", 1), take("B C", 3),
	}},
	{"a seat gives way to a majority answer that a later term has undone", LaterCommit, true, "undone", [][]Step{
		signs(0), take("A B", 1), vote("C D", "L", 2), opens("L", 2, 0), take("B C D", 2), giveWay("B", 1),
		vote("A B", "L", 3), opens("L", 3, 1),
	}},
	{"a seat gives way, and acknowledges the other branch too", LeaveTerm, true, "undone", [][]Step{
		signs(0), signs(0), take("A B", 1), take("C D", 2), giveWay("A", 2), take("A", 2),
	}},
	{"each half excuses the other", ObjectFork, true, "excused", [][]Step{
		signs(0), signs(0), take("A B", 1), take("C D", 2),
	}},
	{"the liar moves two seats to a later term, and leads the other two on", ObjectTerm, true, "excused", [][]Step{
		signs(0), vote("C D", "L", 2), take("A B", 1),
	}},
	{"a read hears only the two that lack a majority answer", ReadFour, true, "misses", [][]Step{
		signs(0), take("A B", 1), read("C D"),
	}},
	{"the reader has applied a long branch that was undone", ReadCover, true, "misses", [][]Step{
		signs(0), take("A B", 1), vote("C D", "L", 2), opens("L", 2, 0), take("B C D", 2), read("B C D"),
	}},
	{"a majority entry is read by four and then undone", ReadTier, true, "undoes", [][]Step{
		signs(0), take("A B", 1), read("A B C"), vote("C D", "L", 2), opens("L", 2, 0), take("C D", 2),
	}},
	{"a wiped seat votes at once", MemberIDs, true, "undone", [][]Step{
		signs(0), take("A B C", 1), suffer("A", Wipe), vote("A' D", "L", 2), opens("L", 2, 0),
	}},
	{"the old seat helps to elect on a log that ends at the claim", BothSeats, true, "undone", [][]Step{
		suffer("A", Move), claims("A'", 0), take("A D", 1), vote("A D", "L", 2), opens("L", 2, 1),
		take("B", 1), signs(1), take("A' B C", 3),
	}},
	{"a seat moves on one branch and stays on the other", CertifiedClaim, true, "undone", [][]Step{
		suffer("A", Move), claims("A'", 0), take("A' C D", 1), signs(1), take("A' D", 2),
		vote("A B", "L", 2), opens("L", 2, 0), take("A B C", 3), vote("A' D", "L", 3), opens("L", 3, 2),
	}},
	{"a wiped seat says that it lacks what it once acknowledged", LackBySeat, true, "undone", [][]Step{
		signs(0), signs(0), take("A B C", 1), suffer("A", Wipe), vote("A' B D", "L", 2), release("B"),
		vote("B D", "L", 3), opens("L", 3, 0),
	}},
	{"a seat holds a branch from before another seat moved", DropRival, true, "no election", [][]Step{
		suffer("A", Move), signs(0), signs(1), take("B", 2), claims("A'", 0), take("A A' C D", 3), signs(3), take("A' C D", 4),
	}},
	{"a vote outlives the disk of the seat that signed it", Epoch, true, "undone", [][]Step{
		vote("A B", "L", epoch1+1), suffer("A", Restore), vote("A' C D", "L", epoch1), opens("L", epoch1, 0),
		take("A' C D", 1), opens("L", epoch1+1, 0),
	}},
	{"three providers open an epoch, and one of them is then restored", RecoverFour, true, "undone", [][]Step{
		vote("A B", "L", epoch2), suffer("A", Restore), vote("A' C D", "L", epoch1), opens("L", epoch1, 0),
		take("A' C D", 1), opens("L", epoch2, 0),
	}},
	{"a recovery ignores one of its four heads", CoverFour, true, "undone", [][]Step{
		signs(0), take("A B C", 1), suffer("A", Restore), vote("A' B D", "L", epoch1), opens("L", epoch1, 0),
	}},
	{"the liar opens one epoch with two lists of seats", NameSeats, true, "undone", [][]Step{
		suffer("B", Move), vote("A B C", "L", epoch1), opens("L", epoch1, 0), take("A B C", 1),
		vote("B' D", "L", epoch1), opens("L", epoch1, 0), vote("B' D", "L", epoch1+1), opens("L", epoch1+1, 2),
	}},
	{"a second recovery overlooks the first", SettleEpoch, false, "undone", [][]Step{
		suffer("A", Move), vote("D A' B C", "D", epoch1), opens("D", epoch1, 0), take("A' C", 1),
		suffer("C", Restore), vote("E A B C'", "E", epoch2), opens("E", epoch2, 0),
	}},
	{"one holder is absent, one is wiped and one is restored", EverySeat, false, "majority answer 1 is undone", [][]Step{
		signs(0), take("B C", 1), suffer("B", Wipe), suffer("C", Restore), suffer("A D E", Reboot),
		vote("D' E' B' C'", "D'", epoch1), opens("D'", epoch1, 0),
	}},
	{"two unfinished recoveries each seat a sibling", LastSettled, false, "undone", [][]Step{
		suffer("A B", Move), vote("C A' B D", "C", epoch1), opens("C", epoch1, 0),
		vote("C A' B' E", "C", epoch2), opens("C", epoch2, 1), take("A' B' E", 2),
		suffer("C", Move), vote("D A B C'", "D", termOf(3, 0)), opens("D", termOf(3, 0), 0),
	}},
	{"an epoch is certified by siblings, and the old seats open another", AllOpeners, false, "undone", [][]Step{
		suffer("A B C", Move), vote("D A A' B' C E", "D", epoch1), opens("D", epoch1, 0), take("A' B' C", 1),
		vote("E A B C'", "E", epoch2), opens("E", epoch2, 0),
	}},
	{"siblings that lag speak for three seats", OwnNode, false, "undone", [][]Step{
		signs(0), take("B C", 1), suffer("A B C", Move), vote("D E A' B' C'", "D", epoch1), opens("D", epoch1, 0),
	}},
	{"a seat reboots while the liar is silent, so its claim cannot be certified", ReturnByEpoch, true, "no recovery", [][]Step{
		suffer("A", Reboot),
	}},
}

func TestEachRuleHasAStory(t *testing.T) {
	for rule, name := range ruleNames {
		i := slices.IndexFunc(stories, func(s story) bool { return s.rule == Rule(rule) })
		if i < 0 {
			t.Errorf("%s has no story", name)
			continue
		}
		story := stories[i]
		c, trace := pool(story.liar), slices.Concat(story.steps...)
		for end := range len(trace) + 1 {
			if s := replay(c, trace[:end]); s.check() != nil {
				t.Errorf("with every rule, when %s: %v", story.name, s.check())
			}
		}
		c.Off[rule], c.OnlySafety = true, !strings.HasPrefix(story.wrong, "no ") && story.wrong != "excused"
		s := replay(c, trace)
		if err := s.check(); err == nil || !strings.Contains(err.Error(), story.wrong) {
			t.Errorf("without %s, when %s, expected %q but got: %v", name, story.name, story.wrong, err)
		} else {
			t.Logf("without %s, when %s: %v", name, story.name, err)
		}
	}
}

func TestAWipedSeatReturnsByTheLogWhileTheLiarLeads(t *testing.T) {
	s := replay(pool(true), slices.Concat(
		suffer("A", Wipe), claims("A'", 0), take("B C D", 1), signs(1), take("A' B C", 2),
	))
	if !s.answers().Certified.has(2) || s.check() != nil {
		t.Errorf("the new id does not count: %v", s.check())
	}
}

// This is the edge of the fault budget. No disk is lost, but each of two providers is cut in two.
func TestALiarAndTwoSiblingsInRecoveriesCanLoseACertifiedAnswer(t *testing.T) {
	s := replay(pool(true), slices.Concat(
		suffer("A B", Move), vote("A' B C", "L", epoch1), opens("L", epoch1, 0), take("A' B C", 1),
		signs(1), take("B", 2), vote("A B' D", "L", epoch2), opens("L", epoch2, 0),
	))
	if s.checkSafety() == nil {
		t.Error("the answer was not lost")
	}
}

// This is a known halt. Only seats can show that an entry is lacked, and two of the four have rebooted.
func TestAForkAndTwoRebootsHaltThePoolSafely(t *testing.T) {
	s := replay(pool(true), slices.Concat(signs(0), signs(0), take("A B", 1), take("C D", 2), suffer("A C", Reboot)))
	err := s.checkSafety()
	if s.Healed = true; err != nil || s.elects(1, false, majority) || s.elects(1, true, certified) {
		t.Errorf("expected a safe halt, but got: %v", err)
	}
}

// TestPowerCuts tries every set of holders of one answer, every absent provider, and every state of four disks.
func TestPowerCuts(t *testing.T) {
	for _, variant := range []struct {
		name         string
		rule, vacant bool
		want         string
	}{
		{"going on unless two disks are empty", false, false, "" +
			"0 wiped: kept kept MAJORITY CERTIFIED CERTIFIED; 1 wiped: kept MAJORITY CERTIFIED CERTIFIED; " +
			"2 wiped: waits waits waits; 3 wiped: waits waits; 4 wiped: waits"},
		{"with the rule, while the fifth has a seat", true, false, "" +
			"0 wiped: waits waits waits waits waits; 1 wiped: waits waits waits waits; " +
			"2 wiped: waits waits waits; 3 wiped: waits waits; 4 wiped: waits"},
		{"with the rule, once its seat is vacant", true, true, "" +
			"0 wiped: kept kept kept MAJORITY CERTIFIED; 1 wiped: kept kept MAJORITY CERTIFIED; " +
			"2 wiped: kept MAJORITY CERTIFIED; 3 wiped: MAJORITY CERTIFIED; 4 wiped: waits"},
	} {
		var worst [5][5]int
		for absent := range 5 {
			for holders := 1; holders < 32; holders += 2 {
				for disks := range 81 {
					if !variant.vacant || absent != 0 {
						wiped, restored, outcome := powerCut(variant.rule, variant.vacant, absent, holders, disks)
						worst[wiped][restored] = max(worst[wiped][restored], outcome)
					}
				}
			}
		}
		var rows []string
		for wiped := range 5 {
			row := fmt.Sprintf("%d wiped:", wiped)
			for _, outcome := range worst[wiped][:5-wiped] {
				row += " " + [...]string{"waits", "kept", "MAJORITY", "CERTIFIED"}[outcome]
			}
			rows = append(rows, row)
		}
		got := strings.Join(rows, "; ")
		t.Logf("%s, the worst loss with 0, 1, 2, 3 and 4 restored is\n%s", variant.name, strings.Join(rows, "\n"))
		if got != variant.want {
			t.Errorf("expected %s", variant.want)
		}
	}
}

// powerCut returns 0 if the pool waits, 1 if it keeps every answer, 2 if it loses a majority answer,
// and 3 if it loses a certified one.
func powerCut(rule, vacant bool, absent, holders, disks int) (wiped, restored, outcome int) {
	c := pool(false)
	c.Off[EverySeat] = !rule
	s := found(c)
	spread := func(providers int) {
		for p := range 5 {
			if providers>>p&1 != 0 {
				s.takeRun(ID(p*idsEach), s.Logs-1)
			}
		}
	}
	if vacant {
		s.claim(0, ID(absent*idsEach), true, Plain)
		spread(31 &^ (1 << absent))
		s.extend(1, Plain)
		spread(31 &^ (1 << absent))
	}
	s.extend(s.Logs-1, Plain)
	spread(holders)
	for p := range 5 {
		if p != absent {
			if s.suffer(p, Fault(disks%3)); Fault(disks%3) == Restore {
				s.takeRun(ID(p*idsEach+1), s.Logs-2) // The copy was made just before the answer.
			}
			disks /= 3
		}
	}
	s.Running &^= idsOf(absent)
	for candidate := range s.Running.all() {
		after := s
		after.vote(candidate, candidate, epoch1)
		for id := range s.Running.all() {
			after.vote(id, candidate, epoch1)
		}
		if after.open(candidate, epoch1, after.Nodes[candidate].Log, Plain, 0) {
			a, kept := s.answers(), after.Tree[after.Logs-1].Chain
			switch {
			case a.Certified&^kept != 0:
				outcome = 3
			case a.Any&^kept != 0:
				outcome = max(outcome, 2)
			default:
				outcome = max(outcome, 1)
			}
		}
	}
	return s.WereWiped.size(), s.WereRestored.size(), outcome
}
