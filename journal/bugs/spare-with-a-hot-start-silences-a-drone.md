# A spare with a hot start silenced the drone in the air

**Found by.** Independent testing of 34ed3f93.

**How it showed.** A spare with the same system id had a fix within 6 s of booting, while the flight's drone was within 200 m. The bridge reported nothing more, and the drone flew out of the hazard at its last report.

**Cause.** So young a clock may be the drone's own after a reboot, so the bridge followed both clocks by turns for a few seconds. Both drones' positions were then timely, and it took them for twins, which are drones that booted together and cannot be told apart. That confusion lasts for as long as the spare is heard.

**Fix.** Two positions are compared for twins only if their autopilots booted together. Otherwise the boot time tells them apart, as the guide says.

**Cost.** None.

**Test.** `mavlink.TestASpareWithAHotStartDoesNotSilenceTheDroneInTheAir`. Nine of its 16 cases failed before.
