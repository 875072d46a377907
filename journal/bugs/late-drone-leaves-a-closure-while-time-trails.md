# While pool time trailed, a late drone was cleared to take off in a closure

**Found by.** A tester of the core, on 15 nodes.

**How it showed.** The pool was off for a minute, and three providers came back. A drone whose pad slot had ended 15 s before was activated under a restriction, and under a ground stop. A shift moved a flight wholly into the past.

**Cause.** Whether a take-off is over was asked of pool time. That trails by the whole outage until a fourth provider is back, so the slot looked open, and the closure began after it.

**Fix.** From pool version 7 those checks go by the present, which is the middle clock. The latest possible time would let one liar make every rival's flight late.

**Cost.** None.

**Left.** A queued order that is sent again with its first time is still delayed only as far as pool time, unless its pad is closed. Its delay is searched ahead of the ordered step, and only a change of pool time makes that search again.

**Test.** `index.TestAClosedPadRefusesALateDroneWhilePoolTimeTrails`.
