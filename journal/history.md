# History that costs a clearance nothing

## The problem

Once a flight had closed, nobody could say who had held its sky. The answer had to cover 30 days, carry a majority's proof, cost no memory or start-up time, and stay off the path of a clearance.

## What is recorded

The peak is 1,500 writes a second, nearly all of them re-planning of flights that depart hours later. Recording every version would be about 1 MB a second at every node. But a version that is replaced before its plan starts never held any sky. Leaving those out makes the ordered step's part one comparison, and makes the record grow with flights flown.

## Options

Only the last was built. The others fell to argument, and the sizes are estimates.

| Option | Why not |
|---|---|
| Keep the index's log and replay it | An answer replays from a snapshot, and the log has every refused and replaced plan |
| Ask rivals to sign each answer, as for a receipt | It tells them which area somebody is investigating, which promise 8 forbids. A rival could also refuse after the incident |
| Keep past versions in the provider's book | It is replicated and backed up already. But rivals decide how much is written, and a full book stops a provider from clearing |
| Keep them in the index until they are archived | It survives every restart. But one operator's re-planning would use up its provider's quota |
| A file with all of each minute's holdings | About 18 GB a month, and five times that with a country's geozones |
| **A signed page for each minute, stored as a difference** | |

Every node cuts the same page, because a minute ends at the command that moves pool time past it. The root covers all of the minute's holdings, so one page's signatures prove an answer. The file holds only what began or ended, with a whole page each hour. An answer rebuilds the full set from at most sixty files and checks it against the root, so it cannot be silently short. There is no spatial index: a minute has about 1,700 holdings at the peak.

One mechanism covers a wiped disk, a damaged file, an outage and a restart in mid-minute: ask a peer for the first page after a time.

Timelines do go into the book, since they are the provider's own and private. There is no mark of how far they have been written, because an undone history reuses cursors. A node holds each step until it sees it in the book.

## What went wrong

- The first timeline asked the log whether a step was certified while it held the lock that the ordered step takes. That deadlocked the provider's tests.
- A review found that a minute which no node saw, as after a restart of the whole pool, made the rest of its hour unreadable. A node that lacks the page before now stores the next one in full. The same reading found three ways in which a rival could delay proofs or use a node's memory, and one to pad a page (334eba4).
- Steps were first written after a minute even if uncertified, as tombstones are. An undone step could then stay in a timeline. Now only certified steps are written, and a long spell on a bare majority can leave a gap, which the timeline shows.
- Fault runs never got a wrong answer, but lost minutes: in four minutes of kills and wipes, one minute was on no node and three were at one provider only. A rival's page needed a majority's signatures, where two show that an honest provider cut it. And a sibling was not sent the part that makes a page readable alone. Both are changed. A node that starts from a snapshot still skips that minute.

## Left open

The cap on disk is shared, so a rival can shorten everyone's history. A share for each provider would be 40 kB a minute, which an ordinary import of geozones exceeds. The proof shows that a holding was recorded, and not that no other was.
