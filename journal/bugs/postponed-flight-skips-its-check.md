# A postponed flight was activated into a restriction

**Found by.** Independent testing of 89deb96.

**How it showed.** A flight was activated, stayed on the ground, and got a plan for 20 minutes later. A restriction came over that plan, and its activation still got 200.

**Cause.** `Activate.admit` took any activation of a flying flight for a repeat.

**Fix.** From pool version 5, an activation is checked in full if the plan has changed since the first, and the drone is not known to be in the air. If it passes, it changes nothing, so the token and the pass stay.

**Cost.** Such an activation costs a search, and counts against the provider's rate. A drone that flies without reporting gets 409 if it activates a changed plan that is flagged. Its flight stays activated.

**Test.** `index.TestAPostponedFlightIsCheckedAgainBeforeItTakesOff`, at both versions. The checker of fault runs now takes a 409 for such an activation, and still demands that its conflicts are real.

**What a test of the fix found.** The second activation was still a repeat in two ways. It passed a suspension, since the provider let any flying flight through. And its keyed repeat got 412 after another change, since only a first activation's call was remembered. Both now ask the index whether the flight awaits its check. See `provider.TestASuspensionStopsTheActivationOfAPostponedFlight`. The second half was [withdrawn](repeated-activation-clears-a-slot-that-is-gone.md).
