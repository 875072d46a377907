# A way out forgot how the drone flies

**Found by** a tester of the fixes to 34ed3f93.

**How it showed.** In four ways. Each time the offer had no `breaks`, and another flight was cleared onto the drone or its load.

1. A mission went out at 15 m/s and surveyed at 3. Caught on the way out, it was sent back 135 m at 3 m/s, with 30 s for that. The fix that gave an exit [the least speed](way-out-dropped-the-margins.md) had caused this.
2. An ArduCopter's landing ended after 141 s. Over ground 70 m beneath home, the drone was down after 180 s.
3. An exit for PX4 was timed at 20 m/s, and PX4 flies at 12.
4. An exit held nothing for a load on 40 m of line.

**Cause.** A way out was drawn as a plain line, from the route's options and one speed.

**Fix.** The route now tells its speeds and its load move by move, as its autopilot flies it, and the height at which a landing slows. A way out takes those of the moves that pass the drone. Its volumes last for the way back, which is worked out from the speeds. See [the design](../a-way-out-is-the-granted-flight.md).

**Cost.** A way out at 15 m/s holds its sky for over 10 s more. An autopilot's landing is longer, so it says `breaks: descent` more often. An offer for a line that names its autopilot flies that line's mission once more. Nothing was timed.

**Tests.** The four in `detour/exit_habits_test.go`.
