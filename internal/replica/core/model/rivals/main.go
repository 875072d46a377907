// Command rivals is the executable specification of Raft among five providers, one of which may lie.
// It searches the protocol's states for a run that breaks a promise.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"time"
)

func main() {
	var c Config
	flag.BoolVar(&c.Liar, "liar", false, "one provider lies")
	flag.BoolVar(&c.LiarLeads, "liar-leads", false, "only the liar stands for election")
	flag.IntVar(&c.Terms, "terms", 5, "how many terms each epoch has")
	flag.IntVar(&c.Epochs, "epochs", 0, "how many recoveries may open a new epoch")
	flag.IntVar(&c.Entries, "entries", 12, "how many entries may be made, at most 14")
	flag.IntVar(&c.NewIDs, "ids", 0, "how many reboots, lost disks and moves may happen")
	flag.IntVar(&c.Wiped, "wiped", 0, "how many providers may be wiped")
	flag.IntVar(&c.Restored, "restored", 0, "how many providers may be restored from an old copy")
	flag.IntVar(&c.Moved, "moved", 0, "how many providers may start a sibling beside a seat that still runs")
	flag.BoolVar(&c.Claims, "claims", false, "let seats change by entries in the log")
	flag.BoolVar(&c.Late, "late", false, "let a node catch up to a term that it has left")
	flag.BoolVar(&c.Tricks, "tricks", false, "let the liar forge entries of other leaders, and leave changes of seats unsettled")
	flag.BoolVar(&c.Read, "read", false, "allow one read")
	flag.BoolVar(&c.OnlySafety, "only-safety", false, "do not check progress")
	flag.BoolVar(&c.OnlyStrong, "only-certified", false, "allow the loss of a majority answer")
	flag.Func("off", "switch off a rule: "+strings.Join(ruleNames[:], ", "), func(name string) error {
		rule := slices.Index(ruleNames[:], name)
		if rule < 0 {
			return fmt.Errorf("there is no rule %q", name)
		}
		c.Off[rule] = true
		return nil
	})
	exhaustive := flag.Bool("exhaustive", false, "search every state, instead of walking at random")
	tableBits := flag.Int("table", 27, "keep up to 2^n states in an exhaustive search")
	limit := flag.Duration("time", time.Minute, "give up after this long")
	seed := flag.Uint64("seed", 1, "the seed of the random walks")
	flag.Parse()
	if c.Entries > maxLogs-2 || c.Terms > 20 || c.Epochs > 5 || c.LiarLeads && !c.Liar {
		log.Fatal("there may be up to 14 entries, 20 terms and 5 epochs, and -liar-leads needs -liar")
	}

	var r Result
	if deadline := time.Now().Add(*limit); *exhaustive {
		r = exhaust(&c, *tableBits, deadline)
		fmt.Printf("states=%d depth=%d finished=%t\n", r.Count, r.Depth, r.Finished)
	} else {
		r = walk(&c, *seed, deadline)
		fmt.Printf("walks=%d\n", r.Count)
	}
	if r.Err != nil {
		fmt.Printf("%sCounter-example: %v.\n", describe(&c, r.Trace), r.Err)
		os.Exit(1)
	}
}
