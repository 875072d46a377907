# A change enters history only once two providers have heard it

This replaces the rule for stalls in [three times](three-times.md#history). `index/settling.go` and `history/cut.go` have it.

## The problem

History gave up a whole period if one change in it had waited. So each provider that the rule asked to hear a change cost history, and fault runs pushed it from a majority's word to two providers', and then to one's. One provider's word let a liar hide a stall, and a crawling log still lost its history.

## The rule

1. The index lists the changes that two providers have not yet heard, in one batch for each reading. When two have, the batch is *settled* by that time.
2. A page takes only settled changes. It ends at the date of the first that is not, with the later ones undone from its list.
3. A change that was settled over 2.5 s after its date keeps both times. Both versions are listed for the time between, as in doubt. A doubt that outlasts its page goes on in the next.

Asking two providers now costs only precision, and only for the flights that changed.

A clock that is ahead of the present does not count as having heard. After an outage the first reading would otherwise join a liar's, and settle a change by the present from before the outage.

## Options

These fell to argument.

| Idea | Why not |
|---|---|
| Keep a page open for one more round | A stall has no bound, and a snapshot would have to carry every open page's whole list of entries |
| End a page only when no change waits | A busy pool always has one waiting |
| End a page only after its last doubt | A log that crawls, or a clock that is nearly 2 s fast, would hold it open for ever |
| Settle by the latest possible time | One fast clock of three would put every change in doubt until tomorrow |
| Give every change both dates | Each answer near any change would be in doubt, and no proof would verify with 89deb96 |

## Wrong guesses

A node that starts from a peer's snapshot lacks the doubts that reach into the next page, so it must skip that page. The first build took the next settlement of any change for the end of what it had missed. A node then skipped the very page that had been begun for it, and the test of lost disks found a page with one signer. The index now says how far a snapshot is settled.

The first build also ended a page for the reading that gives a new pool its time, which split every pool's first minute.

It also kept every period in which the present only leapt ahead, since a change's second date seemed to cover that. Seed 78 of the drawn faults showed three changes dated too late. A leap ahead can hide that the present was ahead already, so any leap now gives up a period in which a change was dated while the clocks disagreed.

Seed 164 then ended a doubt on the first reading after an outage, when the one right clock no longer trailed two fast ones. A doubt now outlasts its last cause by a second.
Seed 645 found that a change which was waiting as a doubt began did not count as one of its own.
