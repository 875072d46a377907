# Marks: a place for the loss of an area

Subscriptions are in the book and changes are in the index, and the two logs have no common order. A book barrier before each batch made sure that a new area missed nothing. Nothing did the same for an area that was moved, deleted or expired, and cursors named only ids.

**Rule: the transaction that takes an area away also writes the index's latest position, its mark. A connected reader keeps the old area up to there. A reader that cannot prove that it has seen every such mark gets a `resync`.**

A stream's cursor names the versions of its subscriptions, its operator's mark and the last restore. A stream that has all the subscriptions that it named leaves out the mark, so the operator's others cost it nothing. A query's cursor names the mark and the restore. If those have changed, a stream that names its subscriptions compares the query's place with the places at which they got their areas. A mark from a history that was undone ends the node's streams, since they would otherwise wait for it on their old areas.

These were weighed, and not built:

| Option | Why not |
|---|---|
| Each node places an edit by an index barrier of its own | Old and new areas would both match for a batch, and a restarted node could prove nothing |
| Replay old areas for a resumed reader | The book would have to keep them. A `resync` is true, and much simpler |
| Only a hash of ids and areas | It misses a subscription that comes and goes, or moves and moves back |
| A tombstone for each subscription | It must be swept in the end, and a quiet pool's cursors last for days |

This reverses a choice in [cursors that name their history](cursors-name-their-history.md): an owner's own move or deletion now costs a reader that was away a `resync`. Renewals and new subscriptions still cost none. Each operator that has ever lost an area keeps a record of 25 bytes.

A query's cursor was at first compared with the marks' places alone. That missed an area that went with no change of the index since the query. And of two marks written at once, the book may keep the earlier place, which a restarted node then believed. Names have neither fault.
