# Recovering without a departed seat

## Problem

A removal or retirement voids a node's key at once, and its seat is dropped a few entries later. If it led, that takes an election. A power cut in between left the others waiting for it, since it and two restored disks might be the only holders of an entry.

## Options

| Option | Verdict |
|---|---|
| Go without it, and count it as one of the harmed disks | Loses an entry within the budget, as seed 101247 showed in an [earlier review](replication-review.md) |
| Answer the amendment only once the seat is dropped | Hides the window from whoever waits for the answer, and leaves it as wide |
| Vacate the seat before the amendment | Works only from five providers up, and the provider may claim it again |
| Let the departed node start and answer | Needs its key and address kept, and the help of a provider that has just been thrown out |
| Commit one entry at a time on a bare majority | Safe, and needs no knowledge of commands, but ties every commit to the machine's pace |
| **Make sure that it is never a needed holder** | Chosen |

## The rule

A count that certifies has a seat to spare. So the only danger is a bare majority that counts the departed seat for an entry after its departure. That could happen because commits run ahead of the machine, and only the machine knows that an entry changes the roster.

Now the core is told which commands could. A bare majority commits nothing past one until it is applied, and a node that has applied its own departure no longer counts itself. A seat that has applied the departure holds everything before it, and may go without that node.

Votes need one more condition. The departed node might win a later term with a forgotten vote and that of a seat which does not know of the departure, and then give that seat a log that outranks the others. So every node that could vote must report the departure too. This rests on argument and a scripted test, and is not in the model.

## Evidence

`departed.pml` passes every state of three, four and five seats, and spin finds a loss under each of its four broken rules. The scripted tests are in `simulation/departed_test.go`.

## Left open

- The power can still fail in the one trip in which the departing node has applied its removal and too few others have. It then refuses to start, and they wait as for any seat that stays down. `TestKnownIssueAPowerCutInTheMomentOfARemovalStopsThePool` shows that, and [letting it start failed](bugs/power-cut-in-a-removal.md).
- Two providers that depart together, or one beside another provider's silent nodes, are still waited for. The model shows the loss for two.
- An earlier release made no such stop in its commits. Upgrade when no seat is being dropped.

## Details that the runbook leaves out

If it is admitted again, its terms apply again, and it gets the records of the flights that closed meanwhile, within the last 30 days. It gets the keys and nodes of the card that is admitted, so ask it for its present `card.json`. The pool refuses a card with any of the last 1,024 keys that the provider has replaced or retired, and the refusal gives the key and nodes that it left with. With a card that has any of its old keys, its nodes go on with their book; the charter's `departed` list keeps what that needs. Nodes that kept running rejoin by themselves. One that stopped after it saw the removal does not start until its folder has the `charter.json` from `airpact charter export`.

Until the seat is dropped it counts as a failed seat, and so does one whose node is retired. Make one such change at a time, while every other seat votes. A node refuses a change that could leave no majority, and the removal or retirement of a seat while the rest need its vote because others are down. It counts only the seats that show life after the request has come, which can take 2 s. Under `certified_only`, enough seats to certify must stay and be voting, so a pool of three must turn that off before it removes a provider, or in the same amendment.

If reboots leave no majority before that seat is dropped, the returning seats go on without it. They wait for a node that can no longer answer only if two providers' seats have departed, another provider's nodes stay down, or too few seats had learned of the change. From pool version 5 it is enough that a majority had stored it, unless the charter has `certified_only` or going on would [forfeit](../docs/runbooks/governance.md#removing-providers-that-are-down) that tier.

That lifts its restrictions, but for those of an authority that has moved to a member. An authority's restrictions count as those of the last provider that vouched for it. It ends its reservations, except where a drone may be in the air. These stay until they expire:

- a reservation that was activated, and any hazard;
- a raw reservation or a standard intent that has begun;
- a flight that has begun and is over within a day.

It cannot be undone, and the pool pauses while it applies, for about 0.15 s with 20,000 small reservations. Admitting the provider again takes it off the charter's `freed` list.

`retire-node` sends two updates: one marks the node with `"leaving": true`, which takes it out of the book, and the next leaves it out. A book that is ready refuses to lose a seat in one.

A node whose book has no majority can check no credential. The `airpact charter` commands then prove to it that they hold `provider.key`, which needs a clock that is under an hour slow.

If the book has no majority, as after [a lost machine](../docs/runbooks/recovery.md#replacing-a-lost-machine), only a silent node can be retired, and only through a node that votes in the book and has a copy of it. The book then waits for a new node of the same name, and status says so. The same goes for a book of two if either node fails during a retirement.
