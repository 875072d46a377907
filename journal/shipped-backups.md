# Every node ships its own backup

## The problem

A backup was whole, unencrypted, local and made by hand, with the provider's own credential. With the daily backup that the manual asked for, a lost site lost a day of flights' ids and details. The aim was to lose at most 10 s, and to add no rule to [the restore](restore-fills-an-unused-book.md), whose rules had cost over thirty bugs.

## The design

A node sends the whole book once, and then every 3 s the writes since, with those of the index's entries that have changed. `fetch-backup` applies them to a temporary book, and writes **an ordinary backup**. A test demands that this has the very records of one made by hand. So revocations, passes and closed flights need no second thought: the restore does not know where its file came from.

Only this design was built. The others lost on paper, for these reasons.

| Question | Chosen | Not chosen |
|---|---|---|
| What to send | The book's writes, as they take effect | A whole backup every few seconds is no new logic, but one provider's was 19 MB after a minute of the peak, and a book keeps 30 days. The log's segments and snapshots would need a second kind of restore, and lack the index's entries |
| Who sends | The node | A program beside it needs a new role that can read every detail, a call that streams, and a supervisor. The node has the book anyway, so shipping needs no Airpact credential at all |
| Which nodes | All, each by itself | With only the book's leader, its successor must first send a whole book, and nothing new is safe meanwhile. Handing a run over needs agreement on its last object, with a store that may take a late write. Three copies cost three times the store, but mend each other's damage |
| When the store is down | Hold 64 MiB of writes, then drop them and begin a new run | A queue on disk fills the disk that clearances need |
| A later whole book | Within the same run, beside the changes | Beginning a new run leaves a gap for as long as the book takes to send |
| Who wrote an object | An HMAC under the provider's secret, over its name and bytes | age alone proves nothing, since anybody with the public key can encrypt. A chain of hashes adds nothing to signed, numbered names |
| One command or two | Fetch, and then restore | A restore straight from the store could not be repeated: once the book opens, its nodes ship, and "the latest" is another backup. A fetch by itself is also the drill |
| Finding changed entries | Read the provider's flights as a backup does, and compare pointers | An observer of the index would save at most 0.5% of a node's time, and needs its own rules for an index that is rebuilt |

## Wrong guesses

- **That a date orders two runs.** The pool's present stands still while the pool is down, and the book still takes revocations. A node that died in that outage then ties with one that lived. A node's own clock is worse, since a fast one would win for hours. Objects now bear their position in the book's log.
- **That a date tells an abandoned run.** After a day's outage, a node's first object can bear the old present, and a sibling would delete it. Pruning goes by the store's own clock.
- **That the latest backup is the one to keep.** After a loss, `restore --no-backup` opens an empty book, whose nodes would ship it and delete the only good copy. A book now has a name that changes when it is founded, restored or cut. Another book's objects stay for `retention_days`, and a fetch refuses to guess between two.
- **That a cut book has its new name at once.** It gets that by a write, just after it begins to serve. A node could ship it under the old name first, where it counted toward pruning the backup that had what it lost. A node now ships nothing while it knows of a cut that the book has not recorded.
- **That `Book.Watch` would do.** It reports a range delete as "anything may have changed", and the expiry of a long timeline makes one. Each would have cost a whole book.
- **That the index counted hazards.** `Usage.Hazards` leaves out those that count against no quota, which include every one that the index draws. The metric reads the index instead.

## A rolling restart

Each start begins a run, and at first a run was worth nothing until its whole book had arrived. The manual said to wait for that between nodes, which no Kubernetes rollout does. With whole books held up and each node restarted twice, a fetch on the simulated clock was 45.6 s behind, and falling further, though a node had been shipping at every instant.

| Option | Outcome |
|---|---|
| A node is not ready until its whole book has arrived | Not built. A store that is down would stop clearances |
| A node resumes its run after a restart | Not built. It needs the writes that it missed, which a snapshot hides, and a note on a disk that may be old |
| A fetch joins the new run to a sibling's | Chosen. The same test is within 10 s, and has the very records of a backup by hand |

A run now opens with the writes since it began and all of the index's entries. Writes are blind, so repeating some does no harm once the run has passed the sibling's moment. Before that the copy is a mixture, and is never used.

It was a wrong guess that an object's position is exact. It is read before the writes are taken, so only the next object's position bounds it from above. A node that stops therefore ships two last moments, and waits at most 1 s for them.

## What it costs

Five providers of one node each shipped to SeaweedFS 4.18 on loopback, on a busy machine of 32 cores, under `bench peak --bare --queries 100 --subscriptions 100`: 1,509 writes a second over 300,000 volumes. Profiles of all five nodes for 30 s had 136.3 s of samples.

| Part | Seconds | Share |
|---|---|---|
| All of shipping | 1.51 | 1.1% |
| Of that, reading the index's entries | 0.66 | 0.5% |
| Sending, with encryption | 0.37 | 0.3% |
| Copying writes, the only part for which the book waits | 0.16 | 0.1% |

That leaves out its share of garbage collection. The keys were X25519; they are now age's post-quantum ones, which were not measured. The store took 153 MB for about 99,600 writes, the preload's included. Fetching one provider's 19 MB took 0.6 s. Waits were not compared, since the machine was busy. [A later try](flown-tracks.md#the-peak) was void too.

A book of 2 GB, in 33,333 flights with details that hardly compress, went to SeaweedFS 4.18 on loopback and back (`AIRPACT_BOOK_MB=2000`, `TestALargeBookComesBackFromS3`). The provider had one node, and the machine was shared with other work.

| Step | Seconds |
|---|---|
| Shipping the whole book | 28 |
| Fetching it | 14 |
| Proving the file | 0.6 |
| Restoring it | 73 |

So the restore, which writes through the log, sets the time to recover. A whole book is sent as fast as the store takes it, and nodes that started together do that together. Nothing is compressed.

## Holding all that a backup by hand holds

The first version shipped the book and the flights' entries. A backup by hand has since gained the steps that wait for the book, the raw entries and terms, and what only the logs hold while the pool is away. Copying each into the shipper would have repeated that at the next addition. So both now read one `extras` value round their moment of the book, and a backup by hand is its difference from nothing. The reach moved into that too, so every backup states one.

What only the logs hold takes a replay of each node's log, with a second index in memory. Asking at every moment would have every node of the pool replay three logs during each slow failover. A shipper asks once, after the pool has been away for 30 s, and a node runs one replay at a time.

The reach was the pool's present, which is too late if most clocks are fast. It is now the earlier of that and the node's clock.

## Proving a backup

A trial of the product could prove a backup only by destroying the real book. Restoring into a scratch pool was not built: it needs the provider's key and a majority, and would prove little more. `verify-backup` runs the restore's own readers over every record, and checks the owner and the secret.

## How it was checked

- On a simulated clock, a fetch every 2 s has every flight from before the time that it names, and that time is within 10 s. That holds while a node dies, lags or is cut off, and while a whole book takes 20 s to send.
- Objects are removed, emptied, cut, extended, altered and swapped. Each is named, and the fetch goes round it by the sibling's run.
- Eleven planted mistakes each failed a test.
- On real processes, the S3 server is frozen, a node is killed, and then all three disks are destroyed under checked load. In the first run the backup ended 1.3 s before the loss. The nodes' credential could not read.
- In a fault run that draws `restore`, every node ships through all the faults, and the provider that loses its disks does so while it clears flights. It must get back every flight from before the reach.

## What it cannot see

If the last objects of every run are deleted, the store looks as it did a little earlier. Only the time that the fetch prints shows it. Nor does a node notice that somebody else has emptied the store, since it cannot read. Its next whole book mends that.

## A second tester

Three nodes shipped to a folder, and lost their disks twice in a row while they cleared flights, each time just after a revocation. The backups ended 0.5 s and 1.0 s before the losses. In the first, each flight's answer was timed, and only the one that came after the reach lacked its details. Both credentials stayed revoked after `confirm --all`, also when the older backup had been restored first by mistake. Conformance named both lost times. No details, flight's id or operator's name could be read in the store's 79 objects.

The fault run had let a restored list have as many unnamed flights as there had been late filings, whichever they were, or none. It now demands each acknowledged one exactly once, by name or by reservation. Only an unanswered filing excuses another.

## Details that the runbook leaves out

**What is sent.** A node sends the whole book when it starts and every 12 hours. It sends its changes every 3 s, and as it stops. On S3 a whole book may have 156 GiB, and needs a link of at least 3 Mbit/s.

**How to watch it.** `airpact_backup_age_seconds` says how much a restore would lose, and [two alerts](../docs/reference/operations.md) watch it. After a node starts, the age is infinite until its first whole book has arrived. A rolling restart need not wait for that, since a fetch adds that node's changes to a sibling's backup. But if all your nodes were down together, nothing written since is safe until the age falls.

**What is kept.** Each node keeps its last two whole books and the changes since the older, so three nodes store six books. What the book drops, as after `retention_days`, leaves the store within two days. The last backup of a book that was lost, replaced or cut short stays whole for `retention_days` more, unless you delete its folder.

**If the store is down or slow,** no clearance waits. The node logs `cannot ship the backup`, and keeps trying. It holds up to 64 MiB of changes in memory behind the object that it is sending, and none on disk. After that it sends the whole book again once the store is back.
