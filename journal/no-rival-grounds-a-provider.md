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

Terms already let a provider close its region to ordinary flights, so pads give it new power only where regions overlap. An amendment drops pads outside a region or over a quota.

A pad's operators are private. Listing them in the book under the pad would have made each registration a write to two logs, with a crash or a race between them. So the pad has a public group number, and each operator's settings list its groups. Each is one write, and a lost book shuts operators out instead of letting them in. The price is that the node checks this, by its own copy of the register.

## A ring round the hub

With pads alone, a trial booked twelve circles of 205 m in a ring 560 m from a hub, for eight hours. They were accepted, and no order left. A refusal also named only one of the 24 pads that it entered.

| Option | Result |
|---|---|
| Larger pads | Not built. The ring moves out, and 256 pads of 1 km are a city |
| A lane from each pad | Not built. The ring stands at its end, and stacked lanes are a wall |
| A limit on area times time | Not built. A wall 1 m thick has almost no area |
| No long volume within 1 km of a pad | Not built. It bans surveys from a city, and a chain of short volumes passes |
| A hub's flights displace ordinary plans | Not built. Equal priorities would overlap. Priority 1 with `may_outrank` does this already, and is the backstop |
| A search of the sky round the pad at each nearby filing | Not built. It is exact, but puts a search of thousands of volumes into the ordered step of ordinary flights |
| Half of the ways stay open, counting only plans that linger (kept) | It refuses enclosures and little else, and needs no search |

Twelve surveys and a ring look alike one plan at a time, so the rule has to add plans up. Each provider's account lists its lingering plans, and a new one is summed with those. Shares are sums and not unions, so two plans on one bearing count twice. That errs towards the hub.

The first limit was a third, measured by boxes. On paper it refused a slanting corridor whose box held the pad from 1 km away, and any long straight one within 870 m. With bearings from the outline's own corners and a limit of a half, nothing that lies to one side of a pad is refused by itself. Bearings are whole numbers on a diamond, since a sine may differ between processors. Volumes count as 20 m wider, 10 m taller and 20 s longer, or bars 1 m wide would have made a cage that blocked almost nothing.

The threshold for lingering was first 10 s. A rival's busy corridor straight over a pad would then have been cut to about a dozen flights an hour, which gives the pad's owner a weapon. At four minutes a determined rival can still build a ring from some hundreds of brief plans. No rule that looks at plans can tell those from traffic, so that case is left to priority and to the majority.

The trial was repeated on a local pool, with 24 pads on a ring of 300 m. The twelve circles were refused together. Filed one by one, one was granted. Orders then left for all four points of the compass.

## Pads as a weapon

The gap of 200 m was thought to keep one provider from ringing another's pad. It does not: 57 pads in three storeys enclose it for good. So a provider's pads are held to the same half. The quota of 256 would also have made a wall 12 km long and 120 m high, so a row of pads ends within 1,500 m.

The index cannot know who owns a site. Refusing a pad wherever a rival has flights would let the rival keep a provider from its own hub with one booking. So use counts only where the rival's region holds the place too. Elsewhere the region's terms could shut that rival out anyway. A guest's use counts as well, or a squatter would name its victim a guest and strike it off a moment later.

## Outranking

Limits on every plan above priority 0 were simpler, but would have refused a long survey in an empty sky. So they bind only a plan that outranks something new.

Area times time was the first idea for size. It fails: 14,000 km² for two seconds is only 8 km²·h. Area and time alone fail too: the case above is within 50 km² and four hours, and a line 1 m wide has almost no area. So below the emergency priority there is a limit on the number. The emergency priority has none, since a rescue at a busy hub must clear.

A budget for each day was not built. It would refuse the last real emergency of a bad day. The counts are public instead, and a majority can lower a provider's priority.

## Cost

These are the middle of three runs on a shared machine, by `go test ./internal/rules/index -run XXX -bench 'PassingAHub|BenchmarkPads'`.

| What | Result |
|---|---|
| A write in a pool with no pads | 3 ns, and no allocation |
| Looking among 6,400 pads, for ten volumes | 5.0 µs. It was 1.6 µs before the ways were counted |
| A rival's twenty volumes that pass 400 m from a hub of 24 pads | 40 µs |
| Copying a register of 6,400, for one more | 0.23 ms, for which, with its checks, it pays a toll of 4 ms |

The look is made ahead of the plan's turn. At first a window that moved the plan made it again, in the ordered step. But it is the same at every delay, so the survey now keeps it. Only a plan that enters a pad or lingers costs more at its turn, and that is drawn from its provider's budget.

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

## What a second tester found

Each fault has a test in `index/registered_pads_ways_test.go` that failed.

| Fault | Cause | Now |
|---|---|---|
| A drone in the air, over which a pad was then registered, was refused a way home of four minutes | Its kept volume was over a half already, so any new share was blamed | What it adds counts only if that lingers by itself |
| One shift moved three surveys opposite three others, past the half | Each was added to its fellows' old times | Fellows count at their new times. If one stays, the rest are judged again, and stay together if any fails |
| Of two surveys an hour apart, a shift by an hour refused the first | The same | The same |
| A survey of 1,000 volumes, 1 km from a hub of 24 pads, was refused. So was one of 300, on its third day | The sum ran out of work, and took in plans of other days | Plans of other times are dropped first. If the box round the rest misses the pad, nothing is summed |
| A ring was cleared, in a plan that also had 300 volumes beside 72 pads further south | The search for pads stopped when its work ran out, and the rest were never judged | It lists all that remain |

A survey of some hundreds of volumes that lies on more than one side of many pads can still run out of work, and is then refused. A drone in the air cannot prolong its work over a new pad by much without a priority.

## What a third tester found

Both faults are in a city that two regions share, at a site that its user has booked flights from but has not registered. Each has a test in the same file that failed.

| Fault | Cause | Now |
|---|---|---|
| A rival registered a pad on the site, and the next order got 409 | Use counted only if one polygon of the user's region held the whole pad. A pad across the seam of two polygons, or just over the border, was held by none | Use counts if the user's region touches the pad. Regions that tile never do, since a pad lies clear of its own border |
| A rival stood 30 pads in two storeys round the site, 320 m out. Registering the site afterwards removed none | Use counted only within 200 m, and the half of the ways guards only registered pads | A take-off or landing in the box round the new pad's hub counts too. A ring with no gap of 200 m is one hub, so its box holds the site |

Adding up the ways to each used site was not built. It would cost a sum for every flight within 2 km, in the ordered step. The box costs one search of at most 2.3 km², and only where regions overlap. Sites at registered pads are left out of the box's rule, or a hub with guests could never grow. The price is that a rival who shares the city can hold up a ring of pads by booking its middle, as it already could by booking the rim.

A site with no flights in the next six hours can still be ringed before it is registered.

## Left out

The first version kept a private reason with each priority, as a second line of the flight's details. It was not carried over, since `details` can hold one. Its operators' groups were a field of each caller. They are now read from the book only when a plan enters a pad that has a group, so callers can still be compared.
