# No rival grounds a provider within the rules

## The problem

These were tried on a local pool of five providers with default settings, before and after the change.

| Case | Before | After |
|---|---|---|
| A rival's ordinary operator books 350 m round a hub for 90 days | 201 | 409, once a pad there is registered |
| One filing at priority 1, of 48 km² for an hour, over 2,500 flights | 201, and outranked them all | 403 |
| A flight at priority 100 enters a region closed below 101 | 409 | 201 |

## Pads

| Option | Result |
|---|---|
| An entry in the sky, like a restriction | Not built. It would flag earlier flights, show in every query and key, and be a hit for each of the hub's own flights |
| A field of the charter | Not built. Each pad would need a majority's signatures |
| A register beside the terms (kept) | It refuses as a closed region does, so dry runs, alternatives, shifts and the standard's API needed little else |

A refusal puts the pad's owner in `closed_regions`. A program written for the last release calls a dry run clear if that and `conflicts` are empty, so a new field alone would have misled it.

Terms already let a provider close its region to ordinary flights, so pads give it new power only where regions overlap. There it could have ringed or roofed a rival's pad, which the gap of 200 m prevents. It can still be first to register a site that a rival uses. The remedy is an amendment, which drops pads outside a region or over a quota.

A pad's operators are private. Listing them in the book under the pad would have made each registration a write to two logs, with a crash or a race between them. So the pad has a public group number, and each operator's settings list its groups. Each is one write, and a lost book shuts operators out instead of letting them in. The price is that the node checks this, by its own copy of the register.

## Outranking

Limits on every plan above priority 0 were simpler, but would have refused a long survey in an empty sky. So they bind only a plan that outranks something new.

Area times time was the first idea for size. It fails: 14,000 km² for two seconds is only 8 km²·h. Area and time alone fail too: the case above is within 50 km² and four hours, and a line 1 m wide has almost no area. So below the emergency priority there is a limit on the number. The emergency priority has none, since a rescue at a busy hub must clear.

A budget for each day was not built. It would refuse the last real emergency of a bad day. The counts are public instead, and a majority can lower a provider's priority.

The reason is stored as a second line of the flight's details. A record of its own would have needed its own handling of crashes, repeats, sweeps and backups.

## Cost

On a shared machine at a load average of about 60:

| What | How | Result |
|---|---|---|
| An ordinary write, with no pads | A profile of `BenchmarkOrderedStep` at 300,000 volumes | The new code had 0.02 s of the 9.8 s in `Prepare` and `Apply` |
| Looking among 6,400 pads, for ten volumes | `BenchmarkPads` | 1.6 µs, ahead of the plan's turn unless a window moves it |
| Registering one more of those | The same | 0.24 ms to copy the register, for which it pays a toll of 1 ms |

Pads are sorted by latitude and not put in a tree, since each registration would have rebuilt the tree in the ordered step.

## Mistakes

Each was found by reading after the first version worked, and has a test that failed.

- A shift is not a filing, so it passed the check of an operator's groups.
- That check's 403 did not end earlier tries, so one could land once the operator joined the group.
- Removing a pad that was not there gave `NotFound`, which nodes forget. The call's repeat could remove a colleague's new pad.

## Growing over one flight

The limits first bound only a change that outranked something new. So a plan could touch a patrol for a minute, and then grow to cover it for two days. They now bind whatever a change adds while it outranks anything.

Changes then still added up: two of three hours each outranked the patrol for six. These rules were weighed, and only the last was built.

| A change is measured by | Result |
|---|---|
| The whole plan | A large search that was granted in an empty sky could never add a landing on a rival's pad |
| The whole plan, or no more than the old one had | That search could be moved onto rivals, 50 km² at a time |
| A sum that the entry keeps | It changes the encoding, and a plan that gives sky back stays charged for it |
| What it adds, and the kept volumes that outrank anything | Chosen |

A kept volume that is over a limit by itself is left out, since no change can have added it. Time counts from now, so a long rescue can be extended as it goes. Many plans still add up, and are counted for all to see.
