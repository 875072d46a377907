# The bridge of an expired flight put a hazard on the drone's next one

**Found by.** Independent testing of 29291334, on real processes.

**How it showed.** A flight was left to expire, which is the default. Its drone flew its next cleared flight within ten minutes, and a router gave the telemetry to both commands. The first reported it to the expired flight, so a hazard of 500 m flagged the new flight and a rival's. The pilot was told `no clearance`. In another run a plan ran out at a stop, and the pilot heard nothing of it until the drone was in the air.

**Cause.** The command [stays for ten minutes](bug-drone-takes-off-after-its-plan.md) in case the drone is late at a stop, and took every take-off for that. While it stayed, it also kept back `flight ended`.

**Fix.** When a closed flight's drone arms or takes off, the command looks among the operator's live flights for one whose own latest report is at that spot and time. If there is one, it leaves. If there is none, or the search fails, the drone is reported and its pilot is warned, already on the ground. `flight ended` is said when the flight ends.

Two other rules were weighed and not built. Leaving when the drone is parked on the plan's last pad is wrong for a round trip that is late at its reload. Leaving when another flight holds the pad is wrong just when a late drone takes off in a neighbour's slot.

**Cost.** While such a drone is armed on the ground, the command lists the operator's live flights each second. Its first report from the air can wait 2 s for that. The Go client gained `LiveFlights`. A next flight of another operator is not seen, and still gets the hazard.

**Test.** `mavlink.TestADroneIsLeftToItsNextFlightOnlyIfThatReportsIt` and `TestThePilotIsToldThatAPlanHasRunOutBeforeTakingOff`. Both fail without the fix.
