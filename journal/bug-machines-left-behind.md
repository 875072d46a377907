# Machines that were left behind made a second history

**Found by.** Independent testing of 89deb96.

**How it showed.** After an outage two providers moved to standby machines, and a third's seat stayed down. The pool certified a flight. Later the two went back to their first machines, which had never rebooted. With that seat they made a majority, and cleared a rival into the flight's sky.

**Cause.** A machine's mark proves only that the machine has forgotten nothing. That its node has since recovered elsewhere is remembered by the nodes that answered the recovery, as a tenure. The recovery had gone without that seat.

**Fix.** A recovery [hears from every seat](every-seat-answers.md). That also restores the budget of an old disk at every mirror.

**Cost.** A power cut everywhere waits for a seat that stays down. It needs no gate, but holds only once no seat runs 89deb96.

**Test.** `TestMachinesThatWereLeftBehindMakeNoMajorityWithASeatThatWasAway`, and `TestARecoveryWaitsForTheOnlySeatThatHasTheLastAnswers` for the budget.
