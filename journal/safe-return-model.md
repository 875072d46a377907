# The model of safe return

The simulation samples schedules. The rule in `core/seat_recover.go` is about the few in which a message outlives the process that sent it, so it was also put to spin (6.5.2).

## Shape

Messages are sets that only grow, so loss, delay and reordering need no channels. A log is the number of its last entry. A rollback picks any older term and any entry ever made, which is more than a real disk can do. The first version let every seat reboot and roll back without limit, and had passed 3 million states at two terms when it was stopped. Bounding reboots, committing as soon as a seat could, and forgetting requests that can no longer matter brought the small sizes down to seconds.

## Results

| Seats | Terms | Reboots | Disks that go back | States | Errors |
|---|---|---|---|---|---|
| 3 | 2 | 1 | 1 | 121,786 | 0 |
| 3 | 2, two entries each | 1 | 1 | 1.7 M | 0 |
| 3 | 3 | 1 | 1 | 3.0 M | 0 |
| 3 | 2 | 2 | 2, in turn | 3.6 M | 0 |
| 3 | 3 | 2 | 1 | 42.3 M | 0 |
| 3 | 2 | 3 | 3, in turn | 37.8 M | 0 |
| 3 | 3 | 2 | 2, in turn | 130 M | 0 |
| 5 | 2 | 1 | 1 | 141 M | 0 |
| 5 | 2 | 2 | 2, at once | 191 M, unfinished | 0 |

The first five are exhaustive. The rest predate the step in which a stranded seat goes back a term. Three of them ran to the end with hash compaction (`-DHC4`), which can miss a state by collision, and took 145, 538 and 792 s. The last is a bit-state search stopped after 15 minutes, and is weak evidence: at that size the same kind of search found the errors of `NO_RULE` and `NO_FENCE`, but not those of `NO_FLOOR` or `NOT_ALL` in 5 minutes.

With three seats, each removal gives an error:

| Removed | Error |
|---|---|
| The rule | Two leaders in a term |
| The fence | A committed entry is lost |
| The floor | A stale read with two terms; a lost entry with three |
| One peer's answer | Two leaders in a term |
| A stranded seat's check that it has not voted since its claim | Two leaders in a term |

## A real hole

Deciding which steps could be atomic showed it, and spin confirmed it in 26 steps (`ASK_EARLY`). With asynchronous writes, the Raft library asks for votes before the candidate's term is on disk, while recovery reads terms from disks. If the candidate's disk is two terms behind, a voter that is rolled back picks too low a fence, and can vote twice in one term. Requests for votes now wait for the write.

Reading the same code for the model showed that a seat resumed at the highest term that any peer reported, so one liar could make it store the last term there is. The model resumes at the fence, and is safe without that maximum.

## Wrong guesses

Two early errors were the assertion's. It demanded that every later entry contain every committed one, which fails for an entry committed only by way of a later term, as in figure 8 of the Raft paper. It now holds for entries counted in their own term, which carry the rest.

A third error needed a request for votes to arrive after messages from its sender's next process. The mesh rules that out, since it drains a peer's old connection before it reads the new one, and the model now assumes so. `ANY_ORDER` drops the assumption and finds an error (three terms, two reboots, two disks). The trails that were read also relied on a claimed seat keeping its id, which the real code now does in effect while it answers for its old id, so it needs the order too.

Joint consensus itself, appends that end short of the leader's term, and liars are not modelled.

What these notes call a fence is now called a target term in the code and the models, and `NO_FENCE` is `NO_TARGET`. Fence had also come to mean what keeps a late request from landing.
