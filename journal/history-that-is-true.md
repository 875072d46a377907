# History is right, or says that it does not know

[Three times](three-times.md) replaces the first rule here.

Six bugs came of three habits: pages were dated by pool time, signed as soon as they were cut, and begun again after every snapshot.

## The rules

1. **The index keeps history's date** (`index/dating.go`). It follows the present, stands still while the clocks allow a much later time, and goes back only when readings after an amendment show that it had run ahead. The index also says where each page ends, so every node cuts the same ones.
2. **A page is a draft until its end is certified** (`history/draft.go`). A draft is on disk and answers as unproved. It counts only in the lineage that cut it.
3. **What a snapshot would hide is saved beside it** (`history/carry.go`): the minute so far, and the list of drafts.

## Options

Only the rules above were built. These fell to argument.

| Idea | Why not |
|---|---|
| On a set-back, withdraw all after the time that the amendment names | That time is from the proposal, so it erases what was flown while the signatures were gathered |
| Each node deletes pages when it applies the set-back | A node that catches up from a snapshot never applies it, and a rival can serve the old pages again. So the index lists the set-backs, and a page signs how many came before it |
| Keep no page until the date passes the latest time that a doubt allowed | Two clocks that were a year fast for a minute would stop history for a year |
| Doubt every leap until it is taken | Each stall would then lose its seconds. No node proposes a write until a leap is settled, so only a disputed one is a doubt |
| Keep uncertified minutes in memory | A restart during a long bare majority loses them, and history would be silent just when there is an outage |
| Sign when the page's cursor is certified | Readings move no cursor, so the quiet side of a fork would sign that nothing happened |
| Put the minute so far in the index's state | Rivals' brief plans would then weigh on every snapshot and hash |
| End a page at each snapshot | Nodes take theirs at different places, so no two would sign the same page |
| Rewrite a timeline's unsure steps once they are certified | After a restart nobody holds them. The chain from the flight's present version needs no second write |

## What it costs

- Nothing is proved while the pool runs on a bare majority. Those minutes are signed once it certifies again, by the nodes that saw them.
- Each page is written twice, and each snapshot writes one more small file.
- A period in which the time was in doubt and anything changed has no history.

## What is left

- While most running clocks are wrong alike, history's dates are wrong with them. A false leap's page answers until time is set back, and one of more than the retention period prunes every page.
- A rival's churn can still push old pages out. Dropping one provider's holdings from a signed page would leave a hash for each, which saves little for small plans. `TestKnownIssueARivalsChurnPushesOutEveryonesHistory` shows it.
