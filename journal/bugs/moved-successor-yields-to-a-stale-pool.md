# A successor that has moved its nodes yields to a stale pool

**Found by.** Independent testing of [which side stops](../which-side-stops.md).

**How it showed.** Two of five providers founded a successor, and later ran `move-node`. The old three then started from their old disks. Within 25 s the successor had stopped, and the stale pool cleared a rival onto one of its drones. The runbook said to keep the side that still ran.

**Cause.** Notices are shown only to whoever dials a successor, and the old nodes dial addresses that it has left. The successor reaches them, waits for a stop that cannot come, and then stops itself. In 34ed3f93 both pools went on, and the rival was cleared too.

**Open.** The runbook no longer says to keep a side that has only just come back. The fix that is yet to be tried is for a successor to show its notices on each visit.
