# Regions of many polygons

## The problem

A region was one polygon, so a provider with two cities was refused. In a nation, several providers also serve each city. Overlaps were allowed but unfair: the first in the charter had custody of everybody's flights, and any of them could close the city to the others.

## Whose a shared place is

| Option | Result |
|---|---|
| Forbid overlaps | Not built. Released charters may have them, and rivals would have to divide each city first |
| The first in the charter | Not built. A later provider could be shut out of its own region |
| The smallest polygon | Not built. It rewards cutting a region into pieces |
| The flight's own provider, and then the charter's order (kept) | Nobody can close a provider's region to it, and a flight at home needs no handoff |

Terms need the ground that is in one region and in no earlier one. An exact difference of polygons was not built. A volume is excused only if it lies wholly in one earlier polygon, which errs towards closed, and changes nothing for regions that tile.

Legs kept a flight in its region until it had left that region. With overlaps it never entered an earlier one inside it. So a flight now also changes leg 500 m inside an earlier region. Both rules begin at pool version 6.

## The charter

`region` still holds the first polygon, and `more_polygons` the rest. Making `region` a list of lists would have changed the text that released amendments signed, or needed a field of two shapes that old programs could not read.

## Finding a plan's regions

`go test ./internal/rules/index -run XXX -bench Regions`, for a plan of ten volumes while every provider has terms. These are the middle of three runs on a shared machine.

| | 5 regions of 1 polygon | 25 of 40, trying each box | 25 of 40, with a tree of boxes (kept) |
|---|---|---|---|
| Terms | 0.24 µs | 0.74 µs | 0.27 µs |
| Legs | 4.9 µs | 16.4 µs | 6.0 µs |

While nobody has terms, a write looks at no region.

## The gate

The first version had no gate, and lost a handoff in an upgrade, since each node had worked out a flight's legs by the old rule and kept them. A gate is a new charter, and nodes work out legs again at each of those. An amendment with `more_polygons` cannot be decoded before the gate, as the last release could not decode it.

## What a second tester found

A pool of five providers with 256 polygons each was tried over HTTP. Most polygons were drawn at random in one square degree, so they overlapped, and one crossed the antimeridian. At 666 places, terms, emergencies, legs and the right to a pad all matched a separate geometry library. Fourteen bad files were each refused by name, and left no pool.

Seams were the weak place. [A pad across one could take a rival's site](no-rival-grounds-a-provider.md#what-a-third-tester-found), which is fixed. And if two of a provider's polygons only touch, a volume across their seam lies in neither, so an overlapping rival's terms refuse it. That errs towards closed, and needs the union of polygons to cure. The manual says to draw a city as one polygon.
