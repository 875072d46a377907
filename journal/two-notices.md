# It takes two providers' notices to stop a pool

## The problem

One provider could sign a notice that it had founded a successor, and show it as the pool returned from an outage. Every rival's node then stopped until its administrator renamed a file. That is one liar, which the pool promises to outlast.

[The rule was there](bugs/majority-returns-beside-its-successor.md) for a true lone survivor, whose successor has cleared flights that the old pool cannot see. [The two runs look the same](bugs/one-leaver-stops-every-rival.md) to the old nodes, so no rule at their end serves both.

## Options

| Option | Outcome |
|---|---|
| Two signatures, and nothing else | Lost. The manual's own steps would then lead a lone survivor into a successor that nothing guards |
| Allow no lone successor | Lost. The last provider of three would lay out a new pool, which has the same danger and also drops the others' reservations |
| The old pool waits a while on one notice | Lost. It is safe only once every plan of the successor has ended, which can be days, and a liar gets that wait too |
| The old pool takes over the successor's reservations, within that provider's quota | Not built. It needs a command, and the old pool may clear before the list arrives |
| Two signatures, and a lone founder is refused until it vouches for the others | Chosen |

## The rule

A node stops on the notice of its own provider, or of two others. `successor found` refuses one founder if the others could run without it, or if it has left an earlier pool that might. `--alone` overrides that, and is an administrator's word like `--trust-disk`.

**A hole in the first draft.** With two founders, an old node that reached only one of them used to stop as its pool returned, and now would not. So each founder's nodes keep the notices that the others show them, and show them all. A successor of two or more clears nothing before two founders have met. Signing the notice at `export` would have been simpler, but a liar could then add its own to that of a provider which had exported and thought better of it.

**The test for "could run" had one too.** Two found a successor that never runs, and one of them founds another alone. The pool that it leaves has two providers and cannot run, but the first pool can, and has only one notice. So any earlier notice in the provider's folder asks for `--alone` too.

## What it costs

A successor that was founded with `--alone` no longer stops a majority that returns. Their nodes log the notice, and both pools clear the same sky: `TestKnownIssueAMajorityThatReturnsBesideALoneSuccessorClearsTheSameSky`. (Since then [the successor stops instead](which-side-stops.md), and that test has become one of safety again.) That needs a lost majority and a false word, where the old stop needed one liar and an outage.

The rules for a pool that returns, for outlived notices and for dismissed ones are gone, with their two files and the index's news of a leap. There is no gate, since each node decides alone, and an earlier release passes over the added notices.

## Tests that changed

`TestAMajorityThatReturnsStopsOnALoneSurvivorsNotice` asserted the old rule, and is now the known issue above. The tests of outlived notices went with that rule. `TestASecondSuccessorStillStopsTheFirstPool` now needs the relayed notice, since only one founder runs.
