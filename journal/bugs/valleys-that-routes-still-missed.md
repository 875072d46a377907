# Valleys that routes still missed

A tester who had not written [the fixes](routes-assumed-what-they-were-not-told.md) filed 14 routes from a hill at 500 m over a valley at 400 m. Each was filed on real processes, once on the ground and once for a drone in the air. A rival then asked for the sky just over the valley's floor. Three faults showed, and each has a test in `route/doubts_test.go`.

| Fault | Cause | Now |
|---|---|---|
| A rival was cleared into a payload's drop | `landing_elevation_m` excused unknown ground everywhere, and not only at landings. By the code, it did so at a rally point too | It stands in only at a landing |
| A rival was cleared under a line that ended 5 m above its take-off, or 40 m beneath it, with no `lands` | A low height above the take-off passed for a pad, even where the ground was known to be 100 m lower | Away from the take-off, such an end holds the column beneath it, as one above the sea does. A refusal would also have hit a line that draws its own descent |
| A drone in the air got 400 for `lands: true` with no ground, though it was cleared if it left `lands` out | The lack was an error inside `Fly`, and not a doubt | It is a doubt, and the drone gets 150 m |

One guess is left. A line that draws its own descent to the take-off's level, over unknown ground, is believed.

## What held

- **The bridge.** A rival was refused a stray's place in seven cases: a spare that boots, the same with the bridge killed and started again, a twin with the same boot time that flies and lands, a bridge paused for 14 s, a reboot in the air, an autopilot that says it has landed, and a clock that leaps by an hour.
- **Webhooks.** Each of a provider's three nodes was killed in turn. Every new flight was delivered, with a rising `sequence`.
- **Clocks.** Two providers of five, one of them the leader at first, were out by 24 hours and by 90 s, each way. A stray's plan and its place both stayed closed.
- **The upgrade.** Fifteen nodes rolled from 6fd9596b with a drone in the air, and a rival was refused its sky after each. After the gate to version 6, every command of `docs/guides/fly.md` ran as printed.

Forks and the console got only a run of some of their own tests. The lapse of a login's webhook was not tried.
