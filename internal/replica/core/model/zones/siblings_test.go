package zones

// One provider's three nodes try to look like one voter with one reliable disk, as a primary and backups with epochs.
// A write stands for an entry or a vote. The seat acknowledges it once a sibling has it too, and any two nodes can open a new epoch.
//
// Checked: the provider never acknowledges two logs that conflict, and its answer to a read includes every write that it
// has acknowledged. Copies and their receipts may be lost, late or repeated. Epochs are taken to be unique, a harmed
// disk is an empty one, and hearing a sibling is one step. The pool, a liar and changes of nodes are left out.

import (
	"fmt"
	"math/bits"
	"strings"
	"testing"

	"github.com/airpact/airpact/internal/base/effort"
)

const (
	maxWrites, maxEpochs, maxReboots = 2, 3, 2

	ruleCopy    rule = "a sibling has each write"
	ruleFence   rule = "a node refuses earlier epochs"
	ruleConfirm rule = "a sibling confirms each answer to a read"
	ruleBoth    rule = "a rebooted node hears both siblings"
	ruleOneDisk rule = "only one disk is harmed at a time"
)

type sibling struct {
	promised, epoch  uint8 // epoch is that of its log
	log              uint8 // a set of writes
	stands, seated   bool
	unproved, harmed bool
}

func (a sibling) behind(b sibling) bool {
	return a.epoch < b.epoch || a.epoch == b.epoch && bits.OnesCount8(a.log) < bits.OnesCount8(b.log)
}

func (a *sibling) adopt(b sibling) {
	if a.behind(b) {
		a.epoch, a.log = b.epoch, b.log
	}
}

func (a *sibling) promise(epoch uint8) {
	if epoch > a.promised {
		a.promised, a.stands, a.seated = epoch, false, false
	}
}

type party struct {
	nodes                   [3]sibling
	copies, receipts        uint16 // sets of messages
	acknowledged            uint8
	writes, epochs, reboots uint8
	forgot                  bool
}

func message(epoch, log uint8) uint16 { return 1 << (epoch<<maxWrites | log) }

type emit func(t party, what string, i int)

func (s party) asSeat(i int, off rule, emit emit) {
	me := s.nodes[i]
	if t := s; s.writes < maxWrites {
		t.nodes[i].log |= 1 << s.writes
		t.writes++
		t.copies |= message(me.epoch, t.nodes[i].log)
		emit(t, "writes", i)
	}
	for log := range uint8(1 << maxWrites) {
		if t := s; s.receipts&message(me.epoch, log) != 0 && log == me.log || off == ruleCopy && log == me.log {
			t.forgot = s.acknowledged&^log != 0 && log&^s.acknowledged != 0 // A shorter log is only a late message.
			t.acknowledged |= log
			emit(t, "acknowledges", i)
		}
	}
	for j, other := range s.nodes {
		if t := s; j != i && (!other.unproved && other.promised == me.epoch || off == ruleConfirm) {
			t.forgot = s.acknowledged&^me.log != 0
			emit(t, "answers a read", i)
		}
	}
}

func (s party) asBackup(i int, off rule, emit emit) {
	me := s.nodes[i]
	for epoch := range s.epochs + 1 {
		for log := range uint8(1 << maxWrites) {
			copied := sibling{epoch: epoch, log: log}
			if s.copies&message(epoch, log) == 0 || me.seated && me.epoch == epoch || epoch < me.promised && off != ruleFence || copied.behind(me) {
				continue
			}
			t := s
			t.nodes[i].promise(epoch)
			t.nodes[i].adopt(copied)
			t.receipts |= message(epoch, log)
			emit(t, "takes a copy", i)
		}
	}
	if t := s; s.epochs < maxEpochs {
		t.epochs++
		t.nodes[i].promise(t.epochs)
		t.nodes[i].stands = true
		emit(t, "stands", i)
	}
	for j, other := range s.nodes {
		if t := s; me.stands && j != i && !other.unproved && other.promised < me.promised {
			t.nodes[j].promise(me.promised)
			n := &t.nodes[i]
			n.adopt(other)
			n.epoch, n.stands, n.seated = me.promised, false, true
			t.copies |= message(n.epoch, n.log)
			emit(t, "takes the seat", i)
		}
	}
}

func (s party) reboot(i int, off rule, emit emit) {
	me, a, b := s.nodes[i], s.nodes[(i+1)%3], s.nodes[(i+2)%3]
	if t := s; s.reboots < maxReboots {
		t.reboots++
		t.nodes[i] = sibling{promised: me.promised, epoch: me.epoch, log: me.log, unproved: true, harmed: me.harmed}
		emit(t, "reboots", i)
		if !a.harmed && !b.harmed || off == ruleOneDisk {
			t.nodes[i] = sibling{unproved: true, harmed: true}
			emit(t, "loses its disk", i)
		}
	}
	hearings := [][]sibling{{a, b}}
	if off == ruleBoth {
		hearings = [][]sibling{{a}, {b}}
	}
	for _, heard := range hearings {
		if t := s; me.unproved {
			n := &t.nodes[i]
			for _, other := range heard {
				n.promise(other.promised)
				n.adopt(other)
			}
			n.unproved, n.harmed = false, false
			emit(t, "rejoins", i)
		}
	}
}

// searchParty returns the shortest run in which the provider forgets a write, or "".
func searchParty(off rule) (states int, story string) {
	type origin struct {
		from party
		what string
		node int
	}
	first := party{epochs: 1, nodes: [3]sibling{{promised: 1, epoch: 1, seated: true}, {promised: 1, epoch: 1}, {promised: 1, epoch: 1}}}
	origins := map[party]origin{first: {}}
	for queue := []party{first}; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		if s.forgot {
			for ; s != first; s = origins[s].from {
				story = fmt.Sprintf("%c %s, %s", 'A'+origins[s].node, origins[s].what, story)
			}
			return len(origins), strings.TrimSuffix(story, ", ")
		}
		emit := func(t party, what string, i int) {
			if _, met := origins[t]; !met {
				origins[t] = origin{s, what, i}
				queue = append(queue, t)
			}
		}
		for i, n := range s.nodes {
			if n.seated {
				s.asSeat(i, off, emit)
			}
			if !n.unproved {
				s.asBackup(i, off, emit)
			}
			s.reboot(i, off, emit)
		}
	}
	return len(origins), ""
}

func TestThreeNodesCanPassForOneDisk(t *testing.T) {
	effort.NeedsFull(t)
	states, story := searchParty("")
	if story != "" {
		t.Fatal(story)
	}
	t.Logf("%d states", states)
}

func TestEachRuleOfSiblingsIsNeeded(t *testing.T) {
	effort.NeedsFull(t)
	for _, off := range []rule{ruleCopy, ruleFence, ruleConfirm, ruleBoth, ruleOneDisk} {
		_, story := searchParty(off)
		if story == "" {
			t.Errorf("nothing fails without %q", off)
		}
		t.Logf("without %q: %s", off, story)
	}
}
