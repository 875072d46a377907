# A way out is the granted flight with another path

## The problem

Independent testing of 34ed3f93 found eleven wrong offers, none of which needed more than a late message. The search built a flight of its own from three speeds and the defaults, and guessed the rest: 10 m/s, a copter, ground at the nearest pad, or ground 150 m down. Taking an offer then erased the route, so a second offer knew nothing. The options below were weighed on paper, and only the chosen ones were built.

## Unknown ground

| Option | Why not |
|---|---|
| No exit without a stated range or tiles | A mission that lands at home need not state the ground, so most missions could only land |
| The nearest pad's height, as before | It is a guess. A hill beside the route is higher |
| **Only along a leg that the drone is on, and no lower than the route flies that leg** | The operator has already vouched for that line. The exit is longer, and a route of short legs has none |

The same line lies inside the fence that `airpact mission` issues. A node cannot know whether that fence was loaded. So a route for ArduPilot or PX4 is offered its own line first, and any other exit says `breaks: fence`.

## A flight that has never had a route

It has told nothing of its speed or aircraft. Offering nothing would strand every program that files volumes and takes offers. So it is offered only a landing, which needs no speed, and holds all the sky beneath it. An aeroplane that was filed as volumes is still offered that.

## Time to land

A closure leaves a landing three minutes. The way down to the lowest ground on Earth takes over ten, so I first expected to refuse every landing over unknown ground. The search now proposes the full descent, and then the same column for 175 s with `breaks: descent`. Lengthening the room with the drone's height would be better, and needs a rule in the index.

## Which speed

| Option | Why not |
|---|---|
| The mission's least, as first built | A drone on a leg of 15 m/s was [sent back at 3](bugs/way-out-forgot-how-the-drone-flies.md) |
| The least, with the old volumes held for longer | Beyond 75 m from the drone, a closure allows the old volumes only at their old times |
| That of the fastest leg that passes the drone | Tried. A mission that goes out at 4 m/s and returns at 10 was offered 10 on its way out |
| **That of the fastest leg that is due there now** | Where a slow leg meets a fast one, the drone leaves at the fast speed |

## Remembering the way that was taken

| Option | Why not |
|---|---|
| Each node remembers its offers | The change, or its repeat, may come to a sibling |
| Encode the waypoints in small marker volumes | Giving sky back removes them, and margins and breaks do not fit |
| Show the taken way as `way_out` | A program that takes any `way_out` would send its drone back to the first waypoint at each read |
| **The offer has opaque `directions`, which the change carries into its draft** | A program that sends only the volumes gets no `leaving` |

The draft also carries the last route, as an entry that stands for no plan. The earlier release reads that as no route, so it needs no gate. It would refuse a change with `directions`, so offers have those only from pool version 7.

## The newest report

| Option | Why not |
|---|---|
| Ask the siblings at each read | With one sibling down, no node could ever know. A rival may have taken the report, too |
| Answer every such read with 503 | While a custodian is cut off, the operator could not read its own token |
| **Log each report from in or beside a closure, and compare dates** | One write for each report, until the drone has its way out |

A node that lacks the logged report waits 0.3 s for it, and then says `way_out_unknown`. `?way_out=true` turns that into 503, so that clients try a sibling.

## What it costs

- A change to volumes of a flight that has had a route now saves its draft before its commit, and not beside it. So it needs the book, and waits for one more write.
- A report for another provider's flight costs one search of the closures at its position.
- Nothing here has been timed.

## What is left

- An aeroplane or a VTOL cannot turn inside the room's 75 m: see [the bug](bugs/caught-aeroplane-cannot-turn.md).
- A report from before the closure came was not logged. Until the next report, a node that missed it can offer from the one before.
- The old volumes are never lengthened. A drone that flies much faster than its leg's least speed, as when ArduCopter loses a command, may outstay them on its way back. This has not been tried.
- The 20 m above the ground are the aircraft's, and not its load's.
- Stated ground is taken to hold under an exit that leaves the route.

## How it is tested

`detour.TestADroneStaysInsideWhatItWasGranted` flies ways out with a model that shares no code with the product. A second draft of that part flew every offer to a line but those that say `descent`. Over 10,000 seeds that was 72,234 exits and 5,653 landings, and none left its volumes or met the ground. It was dropped as a duplicate.

Two of the scripts that found these bugs filed an ArduCopter mission with no `speed_m_s`, which [now gets 400](bugs/arducopter-forgot-the-missions-speed.md). Their copies give the mission's own speed, and still fail on 34ed3f93.

The fault run's drones were first given a route of one waypoint, which is refused. The run passed with no exit taken, so `TestChaos` now demands some.
