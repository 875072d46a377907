# A repeated activation said "take off" in a slot that a rival held

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A keyed activation lost its answer. A shift moved the flight, and a rival was cleared into the old slot. The retry got 200 with the old times. In a second case the flight was postponed into a ground stop, and the retry got 200 for the new plan, which nothing had checked.

**Cause.** The manual promised both that a repeat gets its first answer and that an old token gets 412. [An earlier fix](activation-refused-what-it-did.md) chose the first. It replaced the index's refusal with the remembered verdict, and let a call that had been granted skip stops and suspensions.

**Fix.** That fix is withdrawn, with [its sequel](activation-across-the-gate.md). An activation's 200 describes the plan in force, so a repeat is judged like a new call. Nodes no longer name or remember activations. While the plan stands, the index itself answers the repeat 200.

Answering 504 was the other choice. Clients repeat a 504 until their deadline, so the pilot would hear nothing useful, while 412 says to read the flight.

**Cost.** After a change of plan, a repeat can get 412, 409 or 403 although its first try activated the flight. Nodes now remember filings for longer, since activations take none of that room.

**Test.** `provider.TestARepeatedActivationNeverShowsASlotThatTheFlightHasLeft` and `TestARepeatedActivationTakesNoNewPlanPastAGroundStop`. Four tests demanded the old answer. They now demand 412, and that nothing changes. A fifth demanded that the index remember an activation, and now demands that it does not.
