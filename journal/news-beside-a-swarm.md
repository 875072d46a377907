# Telling news beside a swarm

## The problem

Drones that all flag each other make work in the square of their number. The tracker shared its time between operators, which did nothing for [a rival, or for the swarm's own other flights](bugs/swarm-delays-news.md). With 600 drones, a stray that came after them was told in the tracker's 71st turn, at its own provider and at a rival.

## Options

| Option | Result |
|---|---|
| Search under a hazard for own flights only | Each search still passes every other hazard, so the square remains. Not built |
| Split a rival's queue by place | A stray beside the swarm would still wait, and a wide swarm would get many shares. Not built |
| Take the newest entry first | A swarm that goes on reporting is always the newest. Not built |
| Keep a second spatial index, of own flights | It costs every filing and much memory. Not built |
| **Drop a queue that would take longer than a glance at every own flight, and take those glances** | Chosen. The wait depends on the provider's own flights, and not on the swarm |

That alone leaves the swarm's operator with thousands of stale flights, each of which takes milliseconds. So a flight first gets a glance of about 0.1 ms, and only one that needs more joins a second line. A glance is bounded by counted work, so a busy machine sends no flight there.

The rival is now told within 2 turns, and the swarm's operator within 20.

## What followed from it

- A wait may name its flights, which go to the front of their lines. Webhooks and timelines wait so.
- A webhook's queue has a third line, for flights with over ten flags. Otherwise a delivery would wait for a message about each drone.
- A share has four slow searches under way at most. There was a goroutine for each, with no bound.

## What is left

The swarm's own flags still take as long to find. A new stream of its operator waits for all of them, since it calls clear every flight that it does not begin with.

## A second spatial index after all

The turns kept news prompt, but every node still searched the whole swarm under each hazard that moved. With 3,000 strays that was 61% of a rival's processor time: see [the bug](bugs/swarm-makes-work-for-rivals.md).

A node's copy of the index now keeps its own provider's flights in a spatial index of their own, beside the one for ranked entries. It is filled by the same settling and the same load, so it cannot miss a flight that the main one has. The tracker and the timelines search it alone. A stray among 300 cost a rival 16 times as much counted work as one among 10, and now costs the same.

The earlier attempt had failed because cheap searches no longer made the tracker skip a swarm's queue, while each still counted as 20 µs. These count as 3 µs at least, and set no timer, so 1,200 of them fit in one turn.

It costs 32 bytes for each of a provider's own volumes, and one more insertion for each of its own plans, outside the ordered step. The swarm's own provider still finds every drone under every hazard, and is left to the turns above.

A second check read each way in which that index is filled: an insertion, a snapshot and a reset. Each knows the provider first. On real processes, restarted nodes flagged their flights under [a new edition](instalments.md). No swarm was tried.
