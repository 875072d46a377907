# Elections under an overload

In [the second run of a nation](where-the-time-goes.md#is-the-nation-carried-now) the lead changed five times in 46 s, although every node was as loaded. Three times "a majority of seats find it slow", and twice seats accused the leader of censorship. That run's logs do not say which complaint the seats had, so what follows is what the simulation can reproduce, and not proof of what happened there.

## Seats took their own backlog for the leader's greed

The search was for false accusations, with every provider near its share and machines that paused. It found none, but up to 15 elections in 10 s.

The same words are logged when a leader [takes twice its share](shares.md). Seats counted that as they applied entries. A machine that has paused applies what has gathered at once, so every busy provider seemed to have overdrawn, for 5 s. Each new leader was deposed for what it had sent as a follower, and this complaint has no rest between elections.

There are two rules:

1. Only work that a provider appended in its own terms counts against it. A leader can then no longer make a rival look greedy, either.
2. That work must have come too fast both as it was committed and as it was applied.

In `overload_test.go` five providers each offer more than their share for 6 s, on simulated time. Each cell has the answers and the changes of leader.

| | Every machine pauses for 0.7 s in each 2 s | Every disk stalls once for 0.4 s |
|---|---|---|
| Before | 1,176; 9 | 1,102; 10 |
| The first rule alone | 2,324; 3 | 2,880; 1 |
| The second alone | 2,325; 0 | 1,102; 10 |
| **Both** | 2,325; 0 | 2,880; 1 |

A leader that appends four times its share still loses the lead within a second. Neither rule acts where machines count no work, so the simulation's schedules keep their paths.

| Not built | Why |
|---|---|
| Count work as it reaches a seat's log, which would spare the last election | A liar could send a steady stream to two seats, and bursts to the two that it needs to commit. Only those would complain |
| Count only as it is committed | A real machine smooths a burst of commits, so this would complain in some cases that passed before |
| Rest between these elections | A greedy leader could flood the log for as long as the rest lasts |

**A leader that answers late** is a separate complaint, and was left alone. Its rests of 10 s, 20 s and so on would also allow just three changes in 46 s. A seat cannot tell a leader that the lead has slowed from a liar that was prompt until it was elected, so longer rests would shelter the liar.

## False accusations of censorship

The guess in [shares](shares.md#two-more-faults-after-a-second-run) can be reproduced. A leader holds any lane that has 128 commands which it has not prepared, a relaying seat's too. It still answers read rounds, so after three timeouts the seat accuses it. The simulation had missed this since its machines prepared half of all entries at once, even in a pause.

With a pause of 2.5 s at the leader alone, three seats accused it and it lost the lead. That election helps, and only its alarm is wrong. With the pause at every machine, one seat accused it, and it kept the lead.

| Not built | Why |
|---|---|
| The leader never holds a relaying seat's lane | Seats relay by the recent price. A provider that turned costly at once would get its flood in through them |
| A seat counts no strike while its own machine is behind | A leader could censor for as long as an overload lasts |
| The leader lets through a held batch that a seat offers again | The likeliest cure. A liar can have seats repeat its batches, so it needs a bound, and a run against a dishonest provider |

Test: `TestKnownIssueALeaderWhoseMachineIsBehindIsAccusedOfCensorship`.

## A wary leader checks signatures under its lock

After about fifty entries that apply nothing, a leader checks each batch before it logs it, for a minute. That took a fifth of its time in the nation's run. Each change of leader has batches sent again, so fewer elections should make it rarer, which has not been measured. A cure would check batches as they arrive, outside the core, and pass the verdict in with the roster's version. It was not tried.

Test: `TestKnownIssueAWaryLeaderChecksSignaturesUnderItsLock`.
