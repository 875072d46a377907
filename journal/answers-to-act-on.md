# Answers that can be acted on

## The problem

In a trial, drones changed layers too early at a stop. The answer said only `conforming: false`, and the engineer had to compare each position with the plan's volumes to learn why. A grant said only `alternative: 4`, from which the pad and the layer had to be worked out.

## What was wrong with a position

A position that is outside its plan misses every volume, each in its own way.

| Compare it with | Result |
|---|---|
| The volume that holds its time | Not built. A drone that is 20 s late is told that it is 400 m off course, and one past the plan's end is told nothing |
| The volume that holds its place | Not built. A round trip holds each place twice, and a stray has no such volume |
| The first of place, height and time that would alone mend it | Not built. It has no answer when two are wrong |
| The volume that it could get into soonest (kept) | There is always one, and all three amounts are true of it |

Soonest is by 15 m/s across and 3 m/s up or down, since a flight that was filed as volumes has no speeds. Heights and times are compared first, which mostly leaves a few outlines to measure. The distance is found by halving with the test that decides conformance, so the two cannot disagree. A conforming report pays nothing.

The amounts go only into the answer. The timeline still says only `nonconforming`, since it is written from the index, which has no exact position.

## Which pad and layer

`choice` is made from the request, as `arrivals` is. So it is in the answer to a filing, a repeat or a dry run, and not in a later read. Storing it would have been one more record for each flight, and `airpact mission` gives the granted route already.
