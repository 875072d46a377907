# What a restore cannot know

Replaced by [a restore fills an unused book](restore-fills-an-unused-book.md). Only the last section still holds.

A restore added every record that the book lacked, as if nothing had happened since the backup. Four bugs came of that. The rule is now that **a backup takes the safe side of what it cannot know, says so, and undoes nothing that the book has been told**.

| Record | Chosen | Not chosen |
|---|---|---|
| A credential | It comes back unconfirmed, and is refused until the provider confirms it | Dropping it makes every operator fetch a new token. Keeping revocations in the index would tell rivals of them. Keeping them in the nodes' folders fails with a lost site |
| The settings for logins | The same | |
| A revocation that the book lacks | It overwrites the credential, as after `--accept-loss` | |
| Settings that the book has too | The one with the later stamp stands, and the shelves of stamps are merged, so that an older backup cannot win afterwards | Keeping the book's lost a suspension once the book had been cut short |
| A subscription | It comes back, unless the book's stamp for it is no older than the backup's. One too many costs its operator some events, and one too few hides them | An empty record for each removal grows without bound. Noting that a backup has been restored fails for one that was interrupted, and for a second backup |
| A flight that has closed | It is archived from the backup's entry and marked `unrecorded`. It takes its state from its timeline if the new nodes replayed its end | Always saying `ended` is as much a guess |

Stamps are cursors of the index, which need not move between two writes. So a stamp equal to the backup's counts as later: if the book has that stamp and lacks the record, it was removed. A backup's stamps sort after its subscriptions, so they never hide those.

The id of a flight that was filed and closed after the backup [comes from the index](bugs/restore-forgets-closed-flight.md).

## A subscription that was removed since

It still comes back, and no fix keeps the other promises. Take two histories that differ only in whether a subscription is removed after the backup, and then lose the site. What survives is the backup and the rivals' nodes. The backup is the same in both. So are the rivals' nodes, as long as they learn nothing of subscriptions. A restore must then do the same in both: bring back one that was removed, or drop one that was not, and so hide its events.

| Way out | Why not |
|---|---|
| Log each removal in the pool, under a keyed hash | Rivals would see when and how often subscriptions go, and each removal would take of the provider's rate of writes. One that was made or moved since the backup would still be wrong |
| Keep removals in the nodes' folders, as suspensions are | It is a second copy of the book's busiest records, and is lost with the site |

A stream that resumes after a restore gets `resync`, which tells its operator to list its subscriptions. One too many lasts until it expires, which is a day by default.

## Details that the runbook leaves out

While the pool is away, a backup needs all your nodes to run, since any of them may have given a clearance that the others lack. For nodes that will not run again, as with [a lost key](../docs/runbooks/governance.md#a-lost-key), stop them all, move their folders into your provider's, and add `--stopped`. That backup has every write that the nodes answered.

| Since the backup | After the restore |
|---|---|
| A flight was changed | It has its present plan, and `details_missing` if its details were changed too |
| A flight was filed | Its details are lost, and lists give its reservation under `unnamed`. Its operator can still use it by its id, and a read or write by that id puts it back in the list |
| A flight closed | Unless a node still has its last entry, it is `unrecorded`, and has its plan and details as of the backup. From pool version 5, the index remembers how your last 65,536 flights closed. For any other, if its timeline ends in `unrecorded` too, its state is a guess |
| A flight was filed, and closed | A read gets 404. Filing it again gets 410, if it is among your last 65,536 flights to close |
| A drone reported | Its [track](../docs/reference/tracks.md) says that this time is lost, and up to 80 s before it |
| A flight's id was used again | The earlier flight is left in the backup |
| The pool was left for a [successor](../docs/runbooks/recovery.md#a-lost-majority), which lacks a flight or its last change | The flight is flagged `undone`, as after a fork. A write that got 504 just as the old pool stopped can cause the same flag |
| That successor lacks a restriction, a raw reservation, an import or your terms, or the last change or removal of one | It reads `undone` until it is written again, if the successor was founded at pool version 5 or later |
| A credential was revoked | It stays revoked if any node's folder lists it. Otherwise it gets 401 until you confirm it |
| Logins were changed | They are as in the backup, and get 401 until you confirm them |
| A credential was issued | It gets 401, so issue another |
| An operator was suspended, or its limits were changed | They are as in the backup. A suspension that a node's folder still lists stands. Make any other change again in step 5, before you confirm their credentials |
| A subscription was made | It is missing. A stream that resumes gets `resync` |
| A subscription was moved or removed | Every subscription is as in the backup, and listed as `unconfirmed`. It lapses within an hour unless its operator puts it again |
| A webhook was put or deleted, or a host was withdrawn | They are as in the backup. Nothing is sent until you set the hosts again, and its operator puts the webhook again |
