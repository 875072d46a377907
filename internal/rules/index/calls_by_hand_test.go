package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChangesByHandOutlastCallsWhileTheyAreFewOrKept(t *testing.T) {
	for _, c := range []struct {
		zones      int
		kept, sure bool
	}{{1, false, true}, {fewByHand + 1, true, true}, {fewByHand + 1, false, false}} {
		p := newPool(t)
		began := p.Seq()
		seq := began
		lift := func(name string, call uint64, notice *Notice) {
			seq++
			command := &Close{ID: idOf(name)}
			command.Call = call
			p.noteCall("a", command.ID, command, &Verdict{Outcome: Done, Seq: seq, Entry: &Entry{Notice: notice}})
		}
		if c.kept {
			t.Cleanup(p.KeepChangesByHand("a"))
		}
		for i := range c.zones {
			lift(fmt.Sprint(i), 0, &Notice{Zone: "land/a"})
		}
		for call := range uint64(3 * callMemory / verdictBytes) {
			lift("no zone", call+1, nil)
		}
		_, sure := p.Recall("a", 1, began)
		require.False(t, sure, "the calls are forgotten")
		changed, _ := p.ChangedByHand("a", idOf("0"), began)
		require.Equal(t, c.sure, changed, c)
		changed, sure = p.ChangedByHand("a", idOf("untouched"), began)
		require.False(t, changed)
		require.Equal(t, c.sure, sure, c)
	}
}
