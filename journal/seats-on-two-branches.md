# Seats on two branches

## Problem

A bare majority can move a seat. With a liar in that majority, the old holder can vote on one branch and the new holder on another. One branch then certifies with the old holder, and the other elects with the new one. The fix may cost the tier, but the pool must clear flights under the same crashes as before.

## Options

| Design | Verdict |
|---|---|
| A seat moves only by a certified entry | Sound, and the simplest. But two dead seats could then never move, so a third crash at any later time would stop the pool, and a seat that rebooted while one provider was down would lose its vote. It trades a fault that needs a liar for outages that need none |
| A seat certifies only with a sibling's word for each entry | A hop and a sync more for every clearance. With the word given once a term instead, a seat whose mirrors are down no longer certifies, a provider of two nodes cannot move its seat, and a wiped disk can leave too few seats that know they may vote |
| The victims refuse: a seat does not drop entries for a branch that ended a move which its own later term lacks | Free under crashes. But the other branch goes on clearing flights into the certified sky as `majority`, two branches can refuse each other for good, and a snapshot does not show when its seats moved |
| Three of the other four providers lock a move, as in a pool of four with one liar | Two moves of different providers can each be locked by a set that shares only the liar |
| **A seat that drops a move says so** | Chosen |

A committed move has two honest holders, and a certified entry has three. So whoever certifies on a branch without the move counts a seat that has dropped it. That seat names the provider, which is then left out. Without a liar a move is dropped only if its leader fails in that moment, so this costs almost nothing, and never a commit. `core/commit_settled.go` has the rules.

## Wrong guesses

- **Leave out the seat that doubts.** A lying leader gives its own claim to two seats and lets it drop. Both then doubt it for good, and it has forced the weaker tier. Leaving out the doubted fails the same way, since a liar can doubt everyone. So the count is tried without each doubter.
- **A sibling's word ends a doubt once it has passed the fork.** It can still give way to a commit between that and the present term, and take the seat there. It must have committed in the present term, and synced that.
- **The same strong word can settle a moved seat.** Under `certified_only` nothing of a new term is committed without those seats, so the pool could stop for good. The weaker word is enough there, since doubts cover the rest.
- **Only a seat that has voted need wait before it goes back to an earlier term.** One that left a term because it had acknowledged another branch of it has not voted, and must not return either.
- **An old holder in a later term is rare.** Any that takes a snapshot leaves its term, since it cannot tell whether the snapshot follows from what it acknowledged. So two seats that died and came back left the pool at `majority` for good, which an existing test caught. The heir now joins that term, and so brings on an election.

## What the model found

`core/model/moves` lets the liar write every entry. A first version in Promela made 200 transitions for each state, and did not finish three entries in two minutes, so it was written again in Go, with one search for each tree of entries. Besides the reported hole, each of these undoes a certified entry under the rules of v0.4.0:

| Hole | Rule |
|---|---|
| A seat counted as settled once the *start* of its move was certified, and was then counted past the end | It is settled by the end. Until then it counts only beside the outgoing seats |
| A sibling followed the move after it had promised a later term | Its word counts only in its own term |
| A stranded seat took a new id and went back to the leader's term, while its old promise stood on a branch without the move | It goes back once the move is certified. Otherwise an election brings it back |
| Seats that had not applied a move certified the entries after its start, while the liar ended the move on another branch | They count no further than the start |
| After a fork, a seat released an entry because the old holder lacked it, although the new holder had it | A seat that the log has moved releases nothing after the move |

The first was found by the search, in a rule that had been thought sound. The others were guessed from the argument and then shown. Two further errors were the model's own: it let an old id's promise count for a new id, and let a seat go back after it had acknowledged its own claim.

A seat that is added or dropped is not in the model. By argument, three of four certified after a removal on a bare majority, while the removed provider, the absent one and the liar could elect. Now the earlier seats that remain must be enough by themselves.

## Evidence

With one provider that moves its seat, the search met no error in any tree of four entries and three terms (12 million states), nor with releases in two terms (61 million). It finds one with each of eight rules left out. A search of five entries, and one of six with two providers that move, were stopped unfinished after about half an hour and an hour, with no error so far. So two moves at once rest mainly on the argument, and on `TestTwinsWhileSeatsMove`.

Thirteen parts of the code were switched off in turn, and each failed a test in `simulation/settled_test.go`. The rules for releasing, for the end of a move and for passing doubts between siblings have only the model.

## Left open

- **A lost disk, or a seat that is retired while it runs,** has [a rule of its own](forgetful-providers.md).
- **`certified_only` with two dead seats.** Seen from the other three, the two old holders may be moving *their* seats on another branch, with the liar. Both branches would then have five seats. Only mirrors that vote could tell the two apart, which is the protocol that [fourth-vote.md](fourth-vote.md) set aside.
