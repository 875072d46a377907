# Answers that can be undone

A `majority` answer can be undone by a liar among its three voters. The replica rebuilds its index, and nothing else knows. An operator who polled would have got 404 for a flight that it had been cleared to fly, and a reconciler would have filed it again. The book would by then have swept the details of the version that came back.

## Which flights are certified

The first interface named the certified prefix by the index's count of commands. An entry does not know that number, so the provider would have kept a sample of (count, cursor) pairs, and lost it at a restart in the middle of a weak spell. The log now names the prefix by the cursor itself, which every entry carries and the replica saves.

The entry's own cursor was the next guess, and is wrong: a handoff writes a new version, so a certified drone would have turned `majority` in mid-air. Entries now have `Granted`, the cursor that set their token.

A cursor means something only in one history. A filing waits for the book after its verdict, and could have asked about its cursor after a rebuild and been told "certified". So a request notes the count of rebuilds first, and answers 504 if it has moved.

## Telling a lost flight from a refused one

The book has a draft of every attempt, refused or not, so "the book has it and the index does not" says nothing.

| Option | Why not |
|---|---|
| Compare the index before and after the rebuild | A crash in between loses the "before", and a sibling that was down never had it |
| Mark the draft once it is cleared | A second round of the book on every clearance |
| Record only answers that are not certified | Chosen. A healthy pool writes nothing, and the record is replicated and durable |

Only the last was built. A read records too, since after a 504 that is how an operator learns that it was cleared.

The record is compared with a fresh index by whoever meets it. A different token is not yet a loss, because a later change may have been certified or never answered. It counts as later only if both its version and its `Granted` are higher. The version alone fails for a drone that strays on its old plan, and the cursor alone for a batch that the liar orders on both branches. A loss is written down once found, so that the flag does not depend on that comparison for days.

A lost flight is archived as cancelled. That gave 410, kept details and retention with no new code, and needs no new state in the interface.

## Days on three providers

"Archive only what is certified" fills the index with tombstones, which count against the quota, so clearances would stop. A tombstone therefore waits a minute and is then archived anyway. That can leave the book with a mark from a history that is later undone, and the index would then forget new tombstones below it unarchived. The book notes how far it archived early, and below that the archive itself must show each tombstone before it is forgotten.

## What else the rebuild broke

- `audit` convicted a provider that signed two histories at one entry. An honest one now does that, across an undo.
- `status` and the console marked a node that raised `fork` as disagreeing. The alarm now names the liar, so they blamed the honest.
- The tracker kept the news of a flight that was in neither the index nor the archive for ever.

## Cost

A certified clearance pays one more look-up in the book and a few atomic loads. `BenchmarkChange/unlimited`, four alternating runs of 20,000 on a machine with twice as much work as cores: 95, 115, 129 and 260 µs before; 91, 110, 110 and 121 µs after; 69 or 70 allocations before and 72 or 73 after. The noise hides any difference in time. A `majority` answer waits for a second round of the book, which was not measured.
