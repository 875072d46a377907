# Under `certified_only`, a dead seat beside a vacant one stopped the pool

- **Found by:** independent testing of tiers and forks.
- **How it showed:** One provider was long down, and then another's seat died. The pool stayed stopped with 14 nodes running, even after the first provider had returned.
- **Cause:** A move took four seats, and three were left.
- **Fix:** A certified vacancy can help no election, so the other three are enough against a liar. They may certify the log up to the start of a move. The claimant needs no proved read for that, and a leader that can commit nothing steps down for a seat in a later term. The entries that were waiting are certified one trip before a fourth provider holds them.
- **The first attempt** worked only if the leader lived, as independent testing showed. The Raft library drops a change of seats until a new leader has applied its whole log, so the core now makes that check itself.
- **Test:** `TestACertifiedVacancyStandsInForASeatThatIsNotSettled`.
