package node

// This file lists what a node keeps in its folder.
//
//   - data/index/: The index's log and snapshot. If lost: the node catches up from the pool.
//   - data/book/: The book's log, its snapshot, and the tables that the snapshot names. Private, not encrypted. If
//     lost: the node catches up from its provider's other nodes; failing that, restore a backup.
//   - data/book-generation, data/book.replaced-*/: Once the book has been founded again: its generation, and the
//     folder of the one before. If lost: without the first, the node sets its book aside and catches up from its
//     siblings.
//   - data/book-cache/: The tables in use, most of them hard links to those in data/book/. If the two are on
//     different file systems, each table is copied instead. Private, not encrypted. If lost: nothing: each start
//     links the snapshot's tables again, and applies the log since.
//   - data/history/: One file for each minute of history: under gzip, its signed head as a line of JSON, and then a
//     record of their layout and its holdings. From pool version 6 those records are in bodies/, under the same
//     name: the length of a directory (4), that directory, and then the records in parts, each under gzip. One
//     whose name ends in -thin has hashes in place of some providers' holdings. drafts/ has those that are not yet
//     certified, and minutes/ the minute so far at the last few snapshots. If lost: the node fetches it from its
//     peers.
//   - data/reports/: The positions that this node has taken, of any provider's drones, until that provider's book
//     has them: see tracks/spool.go. Private, not encrypted. If lost: tracks lack those that no other node heard.
//   - data/*.damaged/, data/*.damaged-N/: Folders and files that failed their checks. The node never deletes them.
//     If lost: nothing, once the node is ready.
//   - data/*.mending/, data/*.mended/, data/*.arriving/, data/*.tmp/: A repaired log, while it is built and while
//     its files are swapped in. data/index and data/book are never renamed, so each may be a disk of its own. If
//     lost: the repair starts again. Leave *.arriving for the next start to finish.
//   - data/*.panics, data/*.panics.new: JSON: the entries on which this node has panicked, whether that was in a
//     replay, and which are void. If lost: the node panics again, and asks its peers.
//   - fellow-notices.json: In a successor: the other founders' signed word that they have left the old pool. If
//     lost: the node gets them again from the founders that run.
//   - data/index.replaced-*/, succession-notice.json, earlier-notices.json: In a successor: the old pool's log, and
//     the provider's signed word that it has left that pool and any before it. The provider's folder has the
//     notices too, for add-node. If lost: without the notices, the node cannot stop old ones.
//   - key-history.json: The provider's signed updates of its keys, through every successor. The provider's folder
//     has them too, for add-node. Not private. If lost: the other side of a split may not believe this node.
//   - place.json: New addresses from move-node, until the next start has put them in node.json. If lost: copy it again.
//   - succeeded.json: In an old node that has met a successor: who told it. The node refuses to start. If lost: it
//     runs until it meets them again.
//   - uncertified-removal.json: The charter from before a removal that is not certified, and the entry at which the
//     pool forfeited the tier. If lost: the node no longer asks the removed providers, and would forget the forfeit
//     with its index.
//   - removed-providers.json: The providers that have been removed since that charter, each as it was last listed.
//     If lost: the node works them out from charter-changes.
//   - parted.json: The providers that showed the node the other side of a split. The node refuses to start. If lost:
//     it runs until it meets them again.
//   - charter-standing.json: The newest version of the charter that the node has seen certified, and the signed
//     changes since. Not private. If lost: other nodes propose an undone change again. Until the node has caught
//     up, it cannot tell that every disk has gone back.
//   - login-keys-*.json, standard-keys-*.json: An issuer's published keys, and when they were read. If lost: the
//     node writes it again. After a restart, it judges no token until the issuer answers.
//   - suspended.json: The names of the provider's suspended operators, each with the revision of its settings.
//     Private. If lost: the node writes it again. A suspension would not outlast the loss of the book meanwhile.
//   - suspended.sum: The SHA-256 of that file. A list that fails it is written again. Before pool version 5 it
//     still counts for a book that is new, restored or cut. If lost: the list is believed.
//   - revoked-credentials: A line for each revoked credential: its id, and whether the book has had the revocation.
//     Until it has, the id starts each of the book's messages, from pool version 5. If lost: the node writes it
//     again. A revocation would not outlast the loss of the book meanwhile.
//   - rotated.json: With read-only settings: the hash of each rotated credential, and of those that it replaced. If
//     lost: the book still refuses an old credential. Renew the settings, in case that is lost too.
//   - replaces-a-book: Empty. init provider --secret-from writes it, so that the first book waits for a restore. If
//     lost: that book is open from its start.
//   - book-was-cut: A random name for each cut, from just before --accept-loss cuts the book until its credentials
//     are unconfirmed. Meanwhile the names start each of the book's messages, and a sibling that gets one has the
//     file too. If lost: a revoked credential may work again.
//   - charter-changes/: Up to 1,024 signed charter changes, each a line of JSON in VERSION.json, for peers that
//     missed them. Not private. Whoever fetches one checks its signatures. If lost: peers ask other nodes. A node
//     that has forfeited knows only the leavers that uncertified-removal.json lists.
//   - /dev/shm/airpact-*: One mark for each log, named after its folder's path, which proves that its disk has not
//     gone back, and keeps its last certified entry. Linux only. If lost: the node catches up before it votes, as
//     after a reboot.
//   - /dev/shm/airpact-last-*: For each of a node's logs, a link to the mark that it used last. A mark at any other
//     path does not count. If lost: the mark at the present path counts.
//
// Keys, charters, settings, backups, pages of history and evidence are replaced by a rename, and their folder is
// synced before anything rests on them.
