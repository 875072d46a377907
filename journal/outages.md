# Outages that end by themselves

The six outages that are left have [models of their own](witnesses.md).

## Problem

Seven ordinary outages, with 9 to 15 of 15 nodes up, waited for an administrator. All have one root: only a seat knows what its provider has promised, and after a reboot its disk looks the same as an old copy. Since [one-history.md](one-history.md), a recovery also heard every listed node, so one dead mirror stalled the pool after a power cut.

## The design that was not built

The plan was a sibling as witness: a seat acknowledges only once a sibling has synced the entry too. Any two nodes of a provider would then know all that it promised, and could carry on without the third.

`absent.pml` models its recovery, under `WITNESS`. It loses an answer when a seat is absent, its witness has an old disk, and so do two other seats. The pool promises today to survive two harmed seats *and all mirrors*, so that is a step back. With `COUNT_WITNESSES`, where a provider with any old disk counts as one of the two, the search finds no error. So the design is plausible, under a smaller budget.

That model has no elections, no liar, no fencing of a seat by its siblings and no changes of nodes, which is where the design is hardest. It would also add a sync to every clearance. With that much unchecked, the smaller fix was built. Seats still move in the log, and [the hole that this leaves](../docs/design/trust.md#when-a-seat-moves) is still open.

## What was built

| Rule | Ends |
|---|---|
| A recovery goes without one rival's silent nodes, if no log that it hears of gives them a seat | A dead mirror |
| Four providers vacate the seat of one that has been silent for 6 s | With the rule above, any reboots while one provider is long gone |
| Siblings keep a note for a seat that stops cleanly when the pool has no majority without it | A clean reboot with two providers down, or two at once with one down |
| A node hands over its seat before it is retired | A power cut just after a retirement |

None adds a message or a sync to a clearance.

## Choices

**A vacancy is a seat that nobody holds.** Dropping the seat would have reused the code for a removal. But three of four would then certify, and a liar could commit that change on one branch alone. A seat with no node changes no count.

**A move no longer counts its old holder.** Otherwise the old holder and two rivals can commit it, and all three may then be restored within the budget, since the old holder has become a mirror. The price is that a stopping seat cannot hand over while two providers are down, which would have ended that outage with no pause and no note. A dead mirror after a power cut seemed the likelier event, and its wait has no end.

**Six seconds.** An idle mirror speaks to rivals every five. A longer wait leaves more time in which a power cut stalls the pool. A shorter one more often leaves a provider needing three others to return.

**Notes only for a clean stop.** To vouch after a crash, a sibling must hear of each write before it is acknowledged. If it hears later, a copy from the last moments passes.

## What went wrong

- The model found a loss in three entries. One seat moves. A second provider is vacated by the new holder and two others. Those two and the vacated node are then restored, and the new holder stays away. A vacancy has no new holder to remember the first move, so a seat now signs for one only once it has synced the move before.
- The first note had one keeper, and its model passed. But the model left out new member ids, on the guess that they void a note. They do not: a node that claims its own seat also answers for the old id, so a later start on the copied disk could forget those answers. Now every sibling must vouch, and any return must first meet one. That is the new wait for a second live node.
- For the same reason, a voter among rivals no longer takes a newer id of its own once its old one has left the seats. That rests on argument alone.
- A former seat that has not seen its move committed could stand, and win with a vote that a recovering seat had forgotten. It no longer stands. That was found by argument, and has a scripted test but no model.

## Evidence

`absent.pml` passes every state of five providers with two nodes and four entries, and `farewell.pml` of five starts. Spin finds an error under each of the broken rules that their headers list. Twelve parts of the code were switched off in turn, and each failed a test in `simulation/outages_test.go`.

All of 400 outage schedules passed, 300 of them on pools of one to seven providers and a third of those with changes of charter. So did 400 fresh seeds of the older schedules and 134 with twins. A schedule that changes the charter may still call on an administrator, since it retires nodes with no handover. One fault run of 70 s on real processes passed.

On real processes, on a busy machine, `TestOutagesEndUnaided` took 0.4 to 3.2 s for each outage, and about 9 s for those that first wait for a vacancy. Power loss there is a kill with the marks removed. It has not been tried on separate machines.

## Left open

- Three seats that die together, and a seat's machine that stays down after a power cut, still wait. Under today's budget they must: `ANY_NODE` shows the loss.
- The book drops a retired node only after the charter does. A power cut in between stops that provider until a node of that name is added. Dropping it first would strand a listed node if the retirement then failed, since the book's roster takes its version from the charter. This was [closed later](safety-corners.md).
- With one seat vacant and a second provider down, two seats that did not reboot meet every majority. The third could then return after a crash too. That is not modelled or built.

## Details that the runbook leaves out

A seat that has rebooted cannot tell its disk from an old copy. If the pool has a leader, the seat just catches up. If not, it must first hear from every node that could know better. These outages end by themselves:

| Outage | How it ends |
|---|---|
| Power fails everywhere | The pool serves once every node has started. It waits only 2 s for the mirrors of any one provider |
| A provider restarts within three minutes, and finds two others down | It still has its seat, and the three resume |
| One provider is long gone, and the others lose power | In a pool of five or more, the others *vacate* a seat that is silent for three minutes. They then recover without it |
| One provider is down, and two seats reboot cleanly together | They hand over to siblings, or their siblings vouch for them afterwards |
| Two providers are down, and a third's seat reboots cleanly | The pool stops until the seat is back, and its siblings vouch for it. It needs two siblings or more, all of which keep running, and the charter must not change meanwhile |
| Power fails just after a provider's removal, or a retirement whose seat had not yet moved | The others go on without that seat, once every other node has started |
| One of your three nodes stays down, and one or both of the others reboot | They serve 2 s after they have started, on [the pool's word](../docs/design/holders.md) |
| Power fails while a node is being retired | Start that node with the others, and run `retire-node` again |

Only one seat is vacant at a time, and it counts as one that is down. Its provider takes it back by itself, but **only while three of the other four vote**, or all four under `certified_only`. `--trust-disk` does not override that. If two of the four are down, start one with its own disk, or both from the copies of their folders with empty `data/`.

These outages wait, because a missing node may hold the only copy of a clearance or of a seat's move:

| Outage | What to do |
|---|---|
| Three seats have all lost their disks, or entries from them | Start every node, and then restart one of the three with `airpact node --accept-loss`, or more if more are lost. **The last clearances may be gone, and their sky can be cleared again,** so have every provider tell its operators to check their flights |
| Every holder of your book has lost its disk, and a node that had been down is left. This stops only your own operators | [Restore the book, or accept the loss](../docs/design/holders.md) |
| Three seats' processes die together | Restart any one, as a service manager does |
| Power fails everywhere, and a seat's machine stays down, or a provider that went down in the last three minutes | Start that node from the copy of its folder, on any machine, with empty `data/`. Peers that cannot reach its old address try its port at the host from which it dials; behind address translation they need `peer_routes`. Run `move-node` once the pool is back. Or use `--trust-disk` |
| Seats crash and reboot, leaving fewer than three, while a provider that still has a seat is down | The same |
| Power fails just as a seat moves or returns from a reboot, and a provider stays down | Start that provider's nodes in the same way. `--trust-disk` may not help, since it takes two rivals to tell a seat that its move was committed |
| Power fails everywhere, and nodes of two providers stay down | Start those of either provider in the same way |
| Power fails in the very moment of a removal or retirement, or just after two providers were removed together | See [removing a provider](../docs/runbooks/governance.md#removing-a-provider) |
| One of your nodes reboots, and the book's only other [holder](../docs/design/holders.md) is down. This stops only your own operators | Start that holder, even with empty `data/`, or give the rebooted node `--trust-disk` |

A node that knows better ignores the option, and raises the alarm `disk`: one whose log was emptied, cut short, or shown by its mark to be an old copy, and has not caught up since. It then takes `--accept-loss` as well, but not for a book that its siblings hold whole. Its book waits until one of them runs, and then up to 5 s for the other, so start both together. A copy that was put back after a reboot leaves no such sign.
