# Bylaws: rules that a node checks outside the log

## The problem

Ground stops, suspensions, limits and pads' groups are checked by a node before it proposes, since the index knows no operators. Independent testing delayed one node's traffic by 1.2 s. A stop was answered at a sibling, the flight still read `accepted`, and only then did its activation land. A pad for a group had the same hole with no fault at all: a sibling that had not yet applied the pad granted a filing into it.

## Options

| Option | Why not |
|---|---|
| Pass a barrier of the index before every grant | It costs every filing a round, and a command that is already on its way still lands |
| Have the stop wait until older commands cannot land | The fence keeps a basis for 10 s, and a stop is meant to be at once |
| Have each sibling say that it has drained | A dead sibling's command may still be in the leader's queue |
| Fence each flight that a stop holds | One command a flight, and a new filing has no known id |
| Put the rules in the index | They name operators and give reasons, which are private. A keyed hash of the operator on each commit would tell rivals which flights belong together |
| A new field in each command, for the rules that its node saw | It works, but changes five encodings. The basis says the same already |
| **Give each change a place in the log, and compare it with the basis** | Chosen |

None but the last was built.

## The rule

After the book has a change, and before the answer, the node logs `Enact`, which has no content. Registering a pad for a group counts as one. The index keeps that position for each provider. A commit, an activation, a shift that moves, a switch of geozones or a nominal F3548 write with an earlier basis is `Unvetted`.

That verdict comes after the fence, so the next attempt may take its position as a basis, even if the client stated an old one. Superseding the command would have sent every such client a 425.

Each attempt takes its basis, and then looks whether the position has moved since its request came. If so it waits for the book, and checks its caller again. A caller whose own rights have changed gets 503, with nothing changed, and its repeat is judged by the new ones. Stops and pads are checked in every attempt, since they also depend on the flight.

Cancellations, ends, reports and off-nominal writes are never sent back.

## Cost

- It needs pool version 7. Before that, a write that was checked can still land after the answer.
- A stop or a change of an operator takes one more round of the pool.
- Each of the provider's writes that is under way then takes one more attempt and one barrier of the book. So does the next write of a client that has kept an earlier basis.
- A stream of changes could starve those writes. So a node sends one `Enact` at a time, rests for three times as long as it took, up to 250 ms, and lets the changes that wait share the next. Fifty parallel changes took two.
- An ordinary write takes two more read locks, and its pads are checked twice.
- Rivals learn when a provider changed some rule, and nothing of what it was.

## A wrong guess

A refusal inside an attempt first came out as 503. The fence that makes a refusal final needed a basis, and the refused attempt had used up the only one. An attempt that proposes nothing now gives its basis back.

## Races in fault runs

Fault runs now race an activation against a stop, a change into a stop and a shift, and a filing against a group's pad. In one run of 60 s under delays, cuts and pauses, 34ed3f93 lost 35 of 104 races. The three that the report printed were all repeats across a shift. A build that only ignored enactments passed all of 107, since its stops still took their extra round, and few commands are slower than that. So the tests that hold a command on its way are the real guard of that rule.
