# Two providers with slow disks cost the tier sooner

- **Found by:** independent testing of changes to replication.
- **How it showed:** With syncs of 150 to 200 ms at two providers, 24 to 79% of answers said `majority`. v0.4.0 gave none.
- **Cause:** Probably [the second sync](bug-kb13-lost-sector-passes-for-torn.md) of each write, which takes such a seat past the 500 ms after which it is overdue.
- **Fix:** None. The answers are true, and the second sync prevents a loss, so this is recorded as its cost.
