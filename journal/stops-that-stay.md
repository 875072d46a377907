# Four stops that stay, and why

Each had a design. None of those was safe as it stood, so each is still a [known issue](../docs/known-issues.md).

## A provider that was away for minutes

Its seat has been vacated, so it and two others cannot resume. The design was a word of the three administrators that lets them go on and loses nothing.

The danger does not lie in anything that they could vouch for. Their disks are whole when they speak. It comes later: the three clear a flight, the one that was away goes down again, and the other two get old disks. Those two and the pair that was down then all show a vacant seat, and recover without it. `model/away.pml` has each form of the word.

| The administrators' word is | Rule | Outcome |
|---|---|---|
| Synced to the three's disks | `NOTE` | A flight is lost |
| Also noted in their nodes' folders, outside `data/` | `FOLDER` | A flight is lost, since a machine that is put back takes its folder with it |
| Also noted by the administrator of a provider that is down | `FOURTH` | Safe |

So a fourth provider must take part, and then no new command is needed. The two that are down can be started on any machine, from the copies of their folders and with empty disks, which ends the wait and loses nothing: `TestEmptyNodesOfTheAbsentPairLetAProviderTakeBackItsVacantSeat`. The runbook now says so. One of the two is not enough with an empty disk. `FOURTH` would spare the second, and was not built.

## A departure voids keys before the seat has gone

The design was a departure in two steps, in which a leaver votes until its seat has been dropped. It was to replace `seat_departed.go` and `commit_departure.go`. `model/departed.pml` shows that it cannot.

| Rule | Outcome |
|---|---|
| `TWO_STEPS`: the leaver counts until it is dropped, and a recovery may go without it | An answer is lost, with three seats and with five |
| `TWO_STEPS AWAIT`: a recovery hears the leaver | Safe, and a power cut just after a removal waits for the provider that was removed |

Most providers that are removed are dead or hostile, and today that power cut ends by itself. So the design trades a wait of one trip, in a pool of three, for a wait of seconds in every pool. It also does nothing for the two providers that had just been removed, unless they help.

What is left is a mixture: the leaver counts for nothing, as today, but may answer a recovery and vouch for a log, and votes only in a pool of two. That would end the two lost disks in a pool of three, and the refusal in a pool of two, if the leaver is willing. It keeps both files and adds to them. It also needs the mesh to admit removed keys to the log's channel, removed nodes to keep running, and the rules of a forfeit to tell the two steps apart. Those need the model with liars, and were not built.

## A liar that was removed from three

Its word that it still clears flights stops the other two. The design was a proof: a checkpoint, signed by the provider that is on both sides, over a number that the asker has just drawn. It was worked through, and not built or modelled.

The proof makes the stop depend on the true liar, who is on both sides and wants the fork to last. It has two ways to spoil it.

- It replaces its own keys on the far side only, which takes no rival's signature. The asker then cannot check its signature without that side's changes of the charter, from a version that both share. A node that joined since has no such version.
- It leaves out the far side's commands for a while whenever one has such a number, or withholds its signature from the next checkpoints. The far side needs its vote to replace a leader, so only a timeout would end that.

Either leaves one sky cleared twice for good, where today's fault is a stop that two administrators end with a rename. A checkpoint with no fresh number is no proof, since an honest provider may have signed it on a branch that lost. So the bare word still counts. It needs a pool of three that has forfeited, and a liar that was removed.

## Nothing requires a time daemon

The design was to refuse a start on a machine with no time daemon, after a trial with a real one.

The kernel cannot tell a machine with no daemon from one whose daemon has yet to reach a server: the bound is 16 s in both. So the refusal would also keep a pool down after a power cut that took its time servers, which is [why readings are sent from unset clocks](unset-clocks.md). Refusing only a node's first start spares that, but not the replacement machine that an outage waits for. The trial was not made either, since a daemon would set the clock of a shared machine.

What was missing is that nobody could see the lack. A node now has the gauge `airpact_clock_synced`, and the alert `AirpactNoTimeDaemon` fires after 15 minutes. That is no fix, and both rows stay. A refusal belongs in `airpact init` and `add-node`, where no outage waits on it, if those ever run on the node's own machine.
