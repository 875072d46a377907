# A spare that booted after a drone was lost was taken for it

**Found by.** Reading the fix that [tells two drones apart](last-landing.md).

**How it showed.** A drone hovered out of radio range. A spare with its id was switched on, flew and landed, which ended the first one's flight.

**Cause.** A new boot was doubted only while it stood still, so that a drone with a new battery would be followed once it flew.

**Fix.** After a loss in the air, a new boot is the drone's only if its first position stands where the drone was last seen, or flies on from there. Any other is never reported, so the flight stays declared.

**Cost.** After an unheard landing and a change of battery, the command must be started again. The pilot is told, and that flight had been declared already.

**What has no fix.** A drone may fly on unheard, and be heard again on its last pad. A twin with the same boot time that stands there, and is first heard at that moment, sends the same positions, stamps and words, and the gap hides its numbers. The first must be reported as landed, or no flight would outlast a gap in its radio. The same holds for a spare that is first heard flying where the drone was lost, and a reboot in the air. Boot times count as the same within 6 s, since a PX4 that sets its clock moves its own by 5 s.

**Test.** `TestADroneThatBootsAfterAnotherIsLostIsNotTakenForIt`. `TestKnownIssueATwinThatIsFirstHeardOnceADroneIsLostIsTakenForIt` shows the rest.
