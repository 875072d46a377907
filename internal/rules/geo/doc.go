// Package geo holds volumes of airspace and decides exactly whether they overlap.
//
// A [Volume] is what a caller sends. Its outline is its polygon or circle, seen from above. A [Plan]
// is a list of volumes that has been checked, and never changes; an area is a plan of one volume whose
// times and altitudes may be unbounded. [Overlap] compares times, altitudes and then a [Box] round each
// outline, and tests the outlines themselves last. A [Meter] counts that work, and can stop it.
//
// Every replica must reach the same verdict on every processor, so the package
// keeps to three rules:
//
//   - Arithmetic is + - * / and square root, which IEEE 754 fixes to the bit.
//     Sine and cosine are the package's own.
//   - Every floating-point product goes through mul or a float64 conversion, so
//     that the compiler cannot fuse it with a sum.
//   - Each vertex is rounded once to a direction with integer coordinates (about
//     6 µm apart on the ground). Polygons are then judged by exact predicates.
//
// Edges are great circles through longitude and latitude taken as spherical
// coordinates, as in S2. A radius is a geodesic distance on the WGS84 ellipsoid.
// Times are Unix microseconds. Time and altitude ranges are half-open.
package geo
