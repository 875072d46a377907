# A backup lacks the last minute of tracks

**Found by.** Independent testing of 34ed3f93.

**How it showed.** Reports that were answered up to 50 s before the time that a backup claimed were gone after its restore, often a flight's whole track.

**Cause.** Reports wait in memory for up to 75 s. A backup carried the timelines' held steps, but not these.

**Fix.** A backup also carries a piece for each buffer, and the record that vouches for its time. A restore puts them in the book. Saving the buffers to the book before each moment was the other way, but a node ships every 3 s, so that would keep twenty pieces for good where there is one.

**Cost.** For each 1,000 drones in the air, a shipping node spends 2 ms and sends 93 kB more every 3 s (`BenchmarkHeld`). That is 0.25 Mbit/s, or 2.7 GB in a day's objects. A report that a rival has taken and not yet passed on is in no backup, and stays with that rival until the book has it.

**Test.** `TestARestoreBringsTheTrackBackAndSaysWhatIsLost`.

**What the fix broke in a rig.** The shipper's tests compare two backups once the book is still. A backup now also says how long its node has listened for reports, which never stops growing, so one test waited for ever and another counted that record as a step. The rig now masks its times, as it does the reach, and still demands the record.
