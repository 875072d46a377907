# Offering a way out

## The problem

A caught drone could file a plan that leaves or lands, but its operator had to work one out within 15 s. A trial's engineer could not turn the manual's rule on edges into an action.

## Options

Only the last was built here.

| Option | Why not |
|---|---|
| `POST /v1/flights/{id}/exit`, which searches and files, as in 0e65078e | It starts from the very last report. But it is a new write whose plan no request spells out, so it needs its own fingerprint, stored route and rules in the checker, as a detour does. It was 3,000 lines there, with its own rule |
| Offer a `route` | A route cannot keep the next part of the old plan, where the drone flies on until the order reaches it |
| **A read offers volumes, and an ordinary change takes them** | The offer ages. The room is drawn round the report that is newest at the change, 75 m to each side, and the offer has 30 m of margin. A test takes one after 30 m more of flight. The Go client reads again if it is refused |

The search proposes, and the index's dry run decides, so the offer needs no copy of the rule. It walks out on 32 headings, and tries the 16 shortest and then a landing. It runs only in a read of one flight whose drone the index finds trapped, so other reads pay one test of the flags.

## What a second tester found

Sixty drones that were caught at random each got an exit within 10% of the shortest, or one round a rival's flight, and took it. Two offers were unsafe, and `detour/exit_test.go` has a test of each that failed.

| Fault | Cause | Now |
|---|---|---|
| A drone 4 m above its pad was sent 350 m at that height | The check of height knew only tiles and the route's options. A mission's home is in its file, and a line's pad is its first point | With neither, it goes by the nearest pad that the route rises from or comes down on |
| An exit led through the mission's own exclusion fence | Only detours looked at fences | Both use one test. An exit's path has no margin, or a drone beside a fence could only land |

[a-way-out-is-the-granted-flight.md](a-way-out-is-the-granted-flight.md) has since replaced the nearest pad, and the exits of flights that were filed as volumes.

## What is left

- An exit is level and straight. One that must climb over another flight, or turn, is not found, and the drone is offered a landing.
- Streams do not show the offer, and the Python and TypeScript packages have no `exit`. They take it with `change`.
- Nothing has timed it beside a closure of very many vertices. Its work is counted, and a read waits a second for it at most.
