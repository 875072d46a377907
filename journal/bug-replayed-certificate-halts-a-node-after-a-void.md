# A replayed certificate halted a node that had skipped an entry

- **Found by:** reading the code of checkpoints.
- **How it showed:** In the simulation, a seat was told that it had skipped an entry. One provider then sent it a majority's certificate of another state, as exists if the pool had once applied that entry. The seat raised `history` and halted.
- **Cause:** Only the certificates that the log carried were passed over, and not those from peers. A second skipped entry also made the node forget the first.
- **Fix:** The rule is now where every statement is judged. No contradiction counts from the first skipped entry to where the log ended at the last.
- **Cost:** A true divergence in that stretch shows only at the next checkpoint beyond it.
- **Later:** The stretch was not stored, so a node that restarted from a snapshot inside it was halted again, as the simulation showed. It is now part of the stored state, in two fields that 89deb96 ignores.
- **Left:** By reading, the stretch is each node's own. So it misses old certificates beyond the end of a log that was behind. That was not tried, and nor were audits across a skipped entry.
- **Test:** `simulation.TestAReplayedCertificateFromBeforeAVoidHaltsNobody`, which also demands that a later, true divergence is found.
