# Twelve faults of the console, and a second browser

A trial in Chromium, as a dispatcher would use the page, found twelve faults. In four the page said something false. Each now has a test in a real browser, which was run against the page as it was before, and failed. Options that are said to be weighed were read, and not built.

## "Clear" for a line with no climb

A drawn route went to the API as a line, which is flown from its first point to its last. So "60 m above the take-off" held nothing at the pad, and "Fly 25 m higher" stepped over a rival that the drone had to climb through.

| Option | Verdict |
|---|---|
| The page adds a waypoint at height 0 to each end | It needs no new API, but works only for points that are drawn, and only above the take-off or the ground. A KML line has its own heights, and the page does not know the provider's tiles |
| The page turns a file into waypoints first | It loses the file's own references, and the second way in which a GeoJSON leg may be flown |
| A stop at each end with `lower_to_m` | A stop lasts exactly as long as it says, so the cruise would open too late for a fast climb |
| `takes_off` and `lands` on a route | Chosen: one short file beside the code that flies lines, which serves the command line too |

The advice on heights needed no change. It flies the route again at each height, so it now meets the rival in the climb, and offers nothing.

Three things followed.

- **The landing's ground is asked for,** unless tiles have it or the line ends where it began. Taking it to be level with the take-off saves one box, and leaves the last 30 m of a landing in a valley outside the plan.
- **A line beneath the ground would have been granted.** The old guard refuses a plan whose every volume is buried, and a column that reaches the ground is not. So an end that is more than the vertical margin under the ground is refused.
- **A plan with no climb is still allowed,** for an aeroplane or a drone that is in the air, but its verdict is "Clear aloft only". So is that of a plan that is raised whole, since nothing says which of its volumes touched the ground. For a flight that is under way, neither default is safe, so the page asks.

## Margins that a change forgot

A flight stores volumes, and not the margins that made them. Keeping them in `details` would write into the operator's own data. Keeping them in the tab fails for a colleague. Working them out from the volumes is a guess. So a new route asks for all four, with one button for the defaults, and every verdict on a route states the margins that it used. The margins of new flights are kept apart, since a reload or a change of another flight lost those too.

## The rest

| Fault | Cause | Rule now |
|---|---|---|
| A flight's card opened at an empty place. A place's card took the tab and the keyboard | A place with one entry turned into that entry, at any poll | Only the first reading of a click does so, and only for what is there at the time shown |
| A double click on Activate asked to end the flight | The first click replaced the button | The second click of a double click reaches only the button that had the first. That covers an offer that turns into "File this flight" too |
| A lost answer read as a failure | Every error was an alert | Only a 4xx is a refusal. Any other press is in doubt until the flight's token or state moves |
| A search took dots off the map | The dots were the list's rows | The list can only add to them |
| The banner dropped the first provider to die | It printed the node's reason for waiting, which named only the last two to die | It names every provider that is not heard |
| "1,200" was a range from 1 to 200 | A comma parted two numbers | Digits, a comma and digits are refused as doubtful. "38,5" as a take-off point had the same fault |
| Restrictions counted as reservations | The picture and the legend counted entries | The picture counts each kind, and the legend takes its counts from that. The index's own count mixes the kinds |

## Details without `JSON.rawJSON`

The page parsed a flight twice, once with every number wrapped by `JSON.rawJSON`. Without that function a card said "t is not a function". The page now keeps `details` as text, and a splitter of one level finds the note in it. Any parser into objects, a lossless one included, would still put keys such as `"9"` and `"1"` in order. The test has those keys, `1e400`, `-0.0`, `__proto__` and a string that looks like a member.

## Firefox

The tests drive either browser through seven calls. Firefox's built-in Marionette protocol is a length and JSON over TCP, so it needs no driver program and no new module. Its profile turns off name lookups, and sends whatever is not loopback to a proxy in the test that refuses it. Under `strace`, all 24 of its connections by IP in one test went to 127.0.0.1. No fault showed only in Firefox. Unlike Chromium's, its tests do not fail on an uncaught exception, and Safari has not been tried.

## Wrong guesses

- The warning about a missing climb was first shown on every verdict. On a phone it pushed a blocked plan's offer off the screen, so only a plan that is clear has it.
- The first test of a provider of three nodes had two providers. Killing the node with the seat left no majority to move it, which is right.
- Pictures showed what no test did: a legend that stayed open over a phone's map after the screen shrank, and a button that read "Clea" and "r" on two lines.
- Wrapping the bar under the map put every control in reach at 360 by 640, but took three rows. A grid takes two.
