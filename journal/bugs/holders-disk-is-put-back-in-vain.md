# A holder's latest disk was put back in vain

**Found by** independent testing of [the manual's steps](../../docs/design/holders.md#when-every-holder-has-lost-its-disk).

**How it shows.** One node is down. Both holders start without their `data/`, as when a volume is not mounted, and the book waits. An administrator stops them and puts back their latest `data/`. Status still says that they have lost entries, and a later reboot does not help. That leaves a restore or `--accept-loss`, although no write is missing.

**Cause.** The run on the empty disk leaves a mark of another log. `proveState` takes that as a sign that the true disk may lack entries, and notes so on that disk. A book [waits](book-resumes-from-a-dropped-node.md) while every holder has that note.

**Attempts.** The first ignored the mark of another log if that log was empty. The book still waited.

The second ignored every mark of another log, and the test passed. But when an older copy was put back in place of the latest, the book resumed without an answered write, and raised no alarm. Without the change it waits there. The run on the empty disk has overwritten the only mark that tells those two disks apart. A reboot before the older copy is put back has the same effect today, so the manual's step is only for a disk that is known to be the latest.

A third kept the earlier log's hash in the mark while the new log was empty. It was dropped unrun, since it has the first one's fault: the empty disk can fill from the node that was down. It also had no answer for the commonest case, in which the volume is missing after a boot and there is no earlier hash.

**Fix.** A node promises nothing while it lacks entries and has no member id. Until it has one or has caught up, its mark keeps the hash that it had at the start, or zeros if there was no mark. A disk of another series that ends in that hash has lost no entry, and zeros show nothing either way. Such a disk is still unproved, and votes only after a recovery. So the node is then just where a reboot would have left it, which the models already allow, and an older copy is still caught if the mark knew better.

The mark keeps its size and format. An earlier release reads the kept hash as another log's, and waits as before.

**Test.** `TestAHoldersLatestDiskEndsTheWait`, with a reboot before, after or never, and with an older copy.
