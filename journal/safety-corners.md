# Corners that were known only by argument

Reviews had left several holes and stalls written down and not closed. Each got a rule and a test. The options that lost were weighed by argument, and not built.

| Corner | Rule | Not chosen |
|---|---|---|
| A retired node stood in as a witness of a move, so a pool of three could lose an answer to one restored disk | A claim is void if too few listed seats could witness it. The stand-in is gone, and the budget is whole again | Waiting for witnesses stalls for good, since the retired seat cannot move before the claim that is in the log. Only pools left with a bare majority of listed seats ever had the hole, so four never did |
| A seat could vote without meeting a sibling once it had applied, or only heard, their retirement. Its next start might know neither | Notes go by the saved charter alone: one is left only under it, and spent only by meeting one of its siblings. That replaced the rule about hearsay | Saving the charter inside the ordered step, which would not have covered hearsay |
| A restored disk of an earlier release, in a log with one seat, brought back uncopied entries if a claim was among them. The test showed two histories | Such a seat takes as committed only what ends in the end of a move, which takes two seats | Going by the disk's format. The first start rewrites that, and a copy may be made after it |
| A power cut during a retirement stopped the provider's book | The node is first marked as leaving, and retired once the book has let it go | Not asking the retired node loses a write to one restored disk. Dropping it from the book first needs a timer to take that back |
| Seed 50035: a seat with a new key waited for siblings that could not hear it before they had caught up | A key is sealed with the provider's secret, and a sibling takes a sealed key from a peer | Hearing it as a stranger, which every path that trusts a sibling would have to know of. With the seal, the seed passes at 8dd50aa |
| Checkpoints did not sign their tier | Each signature covers its own signer's tier | One tier for the statement. Seats learn of the fourth vote at different times, and could then lack a majority of equal statements |

A retirement that is sent to the API as one update is still accepted, and still has the old window.

## The model of a move

`move.pml` has three seats and an heir, two leaders, three entries, and one seat's disk going back, with the old holder's. The search ends after 7.9 million states with no error. It finds one with a single witness, with no peer's word for the end of a move, and with no limit on counting past that end. With stale acknowledgements kept, it had not ended after 29 million states.

It has no liar, and three seats are too few to need the rule that a voter refuses an ended seat. That rule still rests on argument and on the simulation.

## The core in parts

The core was one struct with 338 methods. A script moved them onto six types, and a test now forbids one part to assign to another's state. About 15 such assignments needed a method. Packages were not tried: the parts call each other in every direction. To show that nothing changed, 428 simulated runs were made before and after, and each ended with the same count of events, time, random state and answers.

## Other findings

- A slow seat was known only by a mean that took over a second to rise. Its last three answers now count too, and 200 seeds pass with the test's first limit of one second.
- Fault run 41115 stalled for 4.55 s. Its nodes' logs were not kept. The stall began 1.2 s after a twin's cut was healed, which is when the losing side stops for 5 s to let its readers leave before it rebuilds. Three later runs each waited 5.5 to 6.1 s at longest, two of them just after a twin. So that is the likely cause, and it is not proved.
- Handovers, seed 173 at a55fbc8, **lost an entry** to the manual's own step. Two providers had been removed and still had seats, and the administrator copied the first one's log over two disks and trusted them. Only the other's went far enough. The manual now says which to copy, and `airpact audit` prints the term to tell by.
- Twins, seed 255 at a55fbc8, stalled for good. Two seats had given up their disks for a term that had committed nothing, so they promised that term with no index, which no log covered. A log of that term now does, and the seed passes on that commit.
- Fault runs 61801 and 61803 failed on slow refusals. A node that was cut off learned late that an old round's entries were committed, and then called itself available for 2 s. A round is now proved only while a majority still answers, and availability counts from the proof.
- A change of charter on a losing branch makes a snapshot there, so its nodes rebuild twice, and the pool stalled for up to 17 s. The second rebuild no longer waits 5 s for readers, since the run before it had none.

## Runs

The whole long simulation and the models ran at 165ec6d, on a busy machine. One test failed on some seeds through a fault of its own, which b751fd5 mended, and it then passed all 375. Nothing else failed. Eleven fault runs of two minutes passed, on builds from before the last two fixes above. Seed 51642 was among them, though it now draws other faults. Eight drew only twins, changes of charter and nodes, and power cuts, and in three of those both sides of each split tried to change the charter.
