# Settings in the book, and restores

## The problem

A provider's secret and credentials were typed into every node's file, and never compared. A node with one wrong character answered 404 to cancelling a live flight. A leaked credential came back with any old copy of a folder. A restore under a new secret reported success, and every flight then answered 404.

## The secret

| Option | Verdict |
|---|---|
| Keep the secret itself in the book | A restore would need nothing else. But a backup would then let its reader make any issued credential from its id. Not built |
| Compare it between siblings when they connect | Says that two differ, and not which is wrong. Not built |
| **Keep a check value in the book** | Chosen |

The first node to start must not set it, or a slip at that node would make the two right ones refuse. So each node states its own, and the book takes what two state alike. A book from an earlier release has flights and no check value, so a node first tries its secret on those. A restore does both tests on the backup, before it adds anything; that is why a node now keeps a whole upload on disk first.

A node with a wrong setting keeps voting in both logs, since its disk is sound. Had it exited, two such slips would stop the book.

Retention is not checked, because it differs for good reason while nodes are restarted in turn. The longest counts, so a slip deletes nothing.

## Rotation

The first sketch authenticated a rotation with the credential itself. A thief could then have locked the provider out, and a lost credential could not have been replaced. It is signed with the provider's key instead.

The provider's own credential must now be checked behind the book's barrier. But the commands that bring back a stopped book use it too, so the charter's routes fall back on the local book. They change nothing without the provider's signature. The two built-in operators take no barrier, so that they can still cancel flights while the book is down.

If every copy of the book is lost, the nodes' files would bring back the old credential. So each node replaces it in its own file with the new one's hash, and a restore carries rotations forward too.

## Restores

The book holds a live flight's name and details, and only the index holds its plan. A flight that closed after the backup was in neither once the book was lost, so the sweep took its restored details for those of a refused plan. A backup now carries the index's entries. How such a flight closed is not known: it reads as cancelled if it was on the ground with time left, and else as ended.

The same sweep dropped a flight that had been changed since the backup from its operator's list. Such a flight now gets a record with its name alone.

A flight filed after the backup cannot be named, since its id is an HMAC and the index may hold nothing private. Putting a tag for the operator into the id would have broken that rule. So lists say which reservations have lost their names, and a read by id puts the name back.
