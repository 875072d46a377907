# Reporting from MAVLink

## The problem

A trial that sent an autopilot's telemetry as it came had 31 of 61 true positions judged nonconforming. A wrong report can also do worse than raise a hazard: a false `ground`, a false end or an old position with a new date frees sky that a drone is in.

These facts shaped the design. They are from MAVLink's definitions, PX4's message streams, ArduPilot's source and issues, and QGroundControl's source.

| Fact | So |
|---|---|
| `GLOBAL_POSITION_INT.alt` is above sea level, its stamp counts from boot, and `hdg` is the nose | Report above `sea_level`, convert the stamp, and take the track from the velocity |
| `GPS_RAW_INT.time_usec` is UTC from PX4 once it has it, and the last fix's time since boot from ArduPilot | Tell them apart by size |
| ArduPilot's `h_acc` is one standard deviation, and 0 if it is not known | Double it, or leave it out |
| ArduPilot sends a stale position with a new stamp if its estimator has none. This was read in forks' copies of that function | The receiver's own fix must agree |
| ArduPilot sends `EXTENDED_SYS_STATE` only on request. PX4's starts as "on the ground". Neither it nor a heartbeat has a time | Ask for it, and never believe it alone |
| QGroundControl's vehicle drops messages from another system id | Speak as a component of the drone |

## Dating a position

| Option | Outcome |
|---|---|
| Its arrival | Tried as a one-line change. It fails four of the simulated tests: a slow link, a frozen stamp, a reboot and a repeating link |
| The least delay seen so far | Not built. It needs no `SYSTEM_TIME`, but cannot see a link that is slow from the start, and must guess whether a smaller stamp is a repeat or a reboot |
| The boot time that `SYSTEM_TIME` gives | Chosen. One rule covers all of those: a date must be later than the last, and within 10 s behind and 3 s ahead of the local clock |

The price is that nothing is reported without `SYSTEM_TIME`, or with a wrong clock. The pilot is told. One case is left: a frame from the previous boot, delayed by just about that boot's whole life, gets a timely date. It must then still lie within about 30 m of the present fix.

The receiver's `alt_ellipsoid` was at first not used for heights, [which was wrong](bugs/bridge-trusts-one-reading.md). It is optional, it is not the height that the autopilot flies by, and plans are converted with the built-in sea level.

## Knowing that it has landed

A repeated "on the ground" from before the take-off would land a hovering drone. The frame's sequence number is the only date that it has, so it must lie between those of the new positions on either side. That has eight bits, so it takes three such words in a row, while the drone is still. With one word the seeded bad link fails, and with no check of the sequence the test of repeats fails. A denial is always believed, so on a repeating link a parked drone may be reported `airborne` for a few seconds. That was seen once in the run below.

## Ending the flight

The first rule was "parked in the last volume". A plan that comes home to reload is in its last volume at the stop, if its time margin is wide. So the second rule also demanded that every earlier visit to that place be over. A plan of one area was ended only in its last minute, since the real log below has a pilot who armed six times in one session.

That was still a guess, and five ordinary plans defeated it. The operator now [says which landing is the last](last-landing.md).

## The library

gomavlib v3.3.5 with its `common` dialect, of which seven messages are decoded. It adds four modules (gomavlib, pion's transport and logging, and go.bug.st/serial), no cgo, and about 1.3 MB to a program of 68.6 MB. Two of its defaults do not suit. Its UDP endpoints read only the first frame of a datagram, so UDP is given to it as a stream. It also sends a ground station's heartbeat, which could hide the loss of the real one from an autopilot, so that is off.

## Against a real pool

One run on 15 nodes. Each drone flew a route with default margins: 30 m up, 350 m north and down, in 60 s. node-mavlink 2.3.0 encoded its frames, twice a second, and decoded the status texts. One of the provider's nodes was frozen for 12 s, and later another was killed.

| Sent | Positions seen at a node | Longest gap | The flight |
|---|---|---|---|
| As it comes, by HTTP | 61 | | 48 were nonconforming |
| By the command, over UDP with packed datagrams, TCP either way, and a pseudo-terminal | 66 each | 1 s | Never nonconforming, and ended after the landing |
| The same over UDP, with 30% lost and 30% repeated up to 8 s late | 65 | 2 s | The same |

Another flight was cancelled in the air. Its pilot was told within about 2 s, its further reports got 410, and it held no sky after its landing.

## Public logs

Both were replayed by their own timestamps through the part that works out reports, with no pool. Neither is in this repository. No log of PX4's was tried.

- `examples/flight_replay/flight.tlog` of dronekit/dronekit-python is 17 minutes of an ArduCopter in 2015, with no landed state. Of 2,833 positions, 1,265 were airborne, 1,326 on the ground and 242 skipped, among them the first minute's with no fix. Reports resumed within half a second of the end of a break in the link. After three landings the heartbeat was disarmed but `ground` was not reported, because the autopilot said "critical" and not "standby". That errs the safe way, and stays.
- `src/assets/vtol.tlog` of ArduPilot/UAVLogViewer has an autopilot whose clock is 15 to 20 s behind its recorder's. All 807 positions were skipped, with the warning about the clock. With the first difference taken out, 685 were airborne and 115 on the ground, and it counted as parked 5 s after it disarmed.

## Thresholds that the guide leaves out

The command asks the autopilot, which must be component 1, for each of those four messages that comes less often than every 2 s. It skips a position that is over 10 s old, or that comes while neither satellite receiver has a 3D fix. A drone counts as airborne unless its autopilot has said otherwise in the last 3 s. So does an armed drone that rises 5 m or moves 30 m, whatever it says. If its fix leaps by over 200 m in the air, reports pause for about 4 s, to rule out a second drone with the same id. They pause for 3 s if it shifts by over 2 m in a hover.

Where a flying drone's instruments disagree, each place is reported under [its own source](../docs/reference/flights.md). That is so for a receiver that is over 10 m above or below the estimate, or over 30 m beside it. It is also so for a receiver whose sea level is over 30 m from the built-in one, or has the wrong sign.

Reports that may be another drone's get a new source: after a reboot, after 10 s unreported in the air, after a leap of over 50 m, and after a pause in which two drones were heard. Each start of the command takes one too. A drone that was in the air then keeps a hazard at its old place for up to ten minutes, or until you end the flight. Before pool version 6 sources are ignored, so a second drone with the same system id can free the first one's place. Give each drone its own id.
