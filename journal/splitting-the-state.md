# Splitting the index's state

## The problem

The index's `state` had 249 methods in 75 files. Any of them could reach any field, so a rule about a drone could change the clock, and a reader could not tell which rules write.

## What was done

No verdict, hash or format changed, and the recorded logs of every release replay as before.

| Part | It owns | Methods that left |
|---|---|---|
| Package `pooltime` | The pool's times, each provider's readings, and history's dates, with the rules of all earlier releases for them | 50 |
| Rules for drones, as methods of `Entry`, `Sight` and `Places` | Nothing. Each is given the clock or the pool version, and cannot reach the sky | 25 |
| `sheaves`, `solids`, `accounts`, the sets of zones, the seats and the charter's rules | Each its own data | 16 |

That left 158. Pads, shifts, instalments and signed reports then brought it to 181, so three more parts were taken out.

| Part | It owns | It is lent | Methods that left |
|---|---|---|---|
| `hazards` | The list of each flight's hazards | A look-up of entries, with no way to write one | 12 |
| `tickets` | The open tickets | The lock to hold while it changes them | 4 |
| `deedBook` | Who holds each id | The accounts, and whether the log is from before deeds | 3 |

Three more read only the accounts or one table, and went to those types. That leaves 159. Trails were considered too, but three of their six methods need the clock, the entries and the hazards at once, so the part would have been lent most of the state.

The clock used to call back into the index, to redraw hazards and to list the open entries for history. Now `Clock.Hear` returns news, and the index acts on it. That was possible since no rule of time ever reads an entry.

`pooltime` has a codec of four methods, which the index's codec satisfies. Moving the codec to a package of its own would have renamed a field in every layout, to share 150 lines.

## What was not done

Packages `entry` and `aloft` were planned too. `Entry` has dozens of private fields, which the rules for drones, the layouts and the rules of three earlier releases all use. A package for it would export them all, and so let every caller set them, where now none can. And `follow`, the heart of the rules for drones, writes hazards and then reads them back. To return changes instead, it would need a copy of the sky.

So the line was drawn inside the package: a rule that needs only an entry and the time takes just those.
