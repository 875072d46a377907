# Exact overlap that is the same on every processor

Times are from `go test ./internal/geo -run '^$' -bench .` on a shared, busy 32-core Xeon, one run each.

## The problem

Every replica decides each commit for itself, so one differing bit near a boundary splits the pool. Go fuses multiply-adds on arm64 and with `GOAMD64=v3`, so neither S2 nor package math can be on that path. This is real here too: with the one conversion in `mul` removed, the v1-against-v3 test and the arm64 assembly test both fail.

## Options

| Option | Outcome |
|---|---|
| The proposer converts to integers, and the log holds those | Not built. Answers must echo what was sent, so the log would hold both forms, and a proposer could show one shape and reserve another. |
| 32-bit directions, 3 mm apart, 12 bytes a vertex | Not built. Rounding that coarse can make a valid thin polygon cross itself. |
| Own sine and cosine, 40-bit directions, exact predicates | Chosen. The rounding is 6 µm, and a determinant fits in 128 bits. |

Circles stay circles. A sphere is wrong by up to 0.5%, which is 15 cm on a 30 m radius. The distance is the ellipsoid's chord, bent by the curvature midway. It needs no trigonometry and matches Vincenty's formula to 1 mm up to about 500 km, hence the 250 km limit on a radius.

A ten-volume flight decodes, with every check, in 2.2 µs and takes 2,416 bytes. Two nearby rectangles are compared in 70 ns.

## Large polygons

Two 10,000-corner shapes that interlock without touching:

| | Tree of rectangles alone | With a sweep after 16 tree steps a corner |
|---|---|---|
| Diagonal combs | 4.0 ms | 16.8 ms |
| Nested spirals | 437 ms | 16.3 ms |

Nested spirals defeat the tree, because each turn's rectangle holds all the turns inside it. The sweep is O(n log n) questions whatever the shape, and being exact it gives the same answer, so the switch cannot split replicas. The first guess of 16 steps gave up on the combs too soon; it is now 32. Validation always sweeps: 5 to 8 ms for 10,000 corners.

A second wrong guess: the point-in-polygon ray followed the longest edge, to slip between a comb's teeth. A comb's longest edge is its back, so the ray crossed every tooth, and two tests against small volumes took 80 µs. Following the direction in which most of the border runs takes 0.58 µs.

Still slow: a small volume within a spiral's extent costs time in proportion to the turns (39 µs for two tests, at 625 turns), and a flight pays that for each volume. A trapezoidal map would fix the point test but not the edge tests, and was not built.

## Writing numbers

A hub query returns hundreds of volumes, and a volume is ten numbers and two times. Keeping its JSON would about double its memory. `digits.go` writes the same bytes as strconv and time, by a 64-bit method that only has to serve magnitudes from 1 to a million.

| A four-corner volume | strconv and time | `digits.go` |
|---|---|---|
| 15 decimals | 816 ns | 274 ns |
| 7 decimals | 612 ns | 256 ns |

Coordinates within 1° of the equator or the prime meridian still go through strconv.
