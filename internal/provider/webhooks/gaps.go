package webhooks

// This file decides whether a message has a gap.
//
// A flight is read when its turn comes, and may by then have left the state for which it was queued. The queue may not have
// heard of that yet. So a flight keeps what it was queued for, and a message that says anything else of it has a gap.

import (
	"hash/maphash"

	"github.com/airpact/airpact/internal/provider/news"
	"github.com/airpact/airpact/internal/rules/index"
)

// version is what a message says of a flight's own entry.
type version struct {
	token     index.Token
	state     index.State
	custodian string
}

func versionOf(e *index.Entry) version { return version{e.Token, e.State, e.Custodian} }

// summary is all that a message says of a flight. It keeps no plan in memory.
type summary struct {
	version
	undone         bool
	handoffOverdue string
	// flags is a hash of their ids.
	flags uint64
}

var flagsSeed = maphash.MakeSeed()

func summaryOf(n news.News) summary {
	s := summary{version: versionOf(n.Entry), undone: n.Undone, handoffOverdue: n.HandoffOverdue}
	for _, flag := range n.Flags {
		s.flags += maphash.Comparable(flagsSeed, flag.ID)
	}
	return s
}

// leavesGap reports whether a receiver that is sent this news of a flight may miss an earlier state or flag. Its Entry may be nil.
func (w waiting) leavesGap(sent news.News) bool {
	switch {
	case w.why&(catchingUp|overtaken) != 0, sent.Entry == nil:
		return true
	case w.why&inTheIndex != 0 && w.version != versionOf(sent.Entry):
		return true
	}
	return w.why&inTheNews != 0 && w.told != summaryOf(sent)
}
