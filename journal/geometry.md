# Geometry in integers

**Problem.** Every node must compute the same verdict bytes, and libm's `sin` and `acos` differ between libraries and
processors in the last bit. One distance that rounds the other way moves a relay into another ring of the schedule. The
verdict also needs millions of distances, and similar tools have failed at antipodes and at the antimeridian.

**Choice.** A position becomes a vector of length 2^30, from a table of sines for each tenth of a degree that the
compiler works out by series. Vectors have no seam. Comparisons use the squared chord, which is three multiplications.
A real distance looks the squared chord up in a table with 128 knots for each doubling, and interpolates.

| Distance for 9 million random pairs, on one busy EPYC core | Each | Worst error on the sphere |
|---|---|---|
| Table on the squared chord (chosen) | 10 ns | 12 m |
| Integer square root alone, before any arcsine | 19 ns | |
| `atan2` and `sqrt` in doubles (not allowed) | 27 ns | |

- A chord hardly changes near the antipode, so beyond a quarter circle the distance is measured from the antipode. The
  table then only has to cover the well-conditioned half.
- The table is filled at first use, not by the compiler, to stay clear of the compilers' limits on constant evaluation.
- The Earth is a sphere here. Against GeographicLib's WGS84 that errs by under 0.6%, or 6 km at the 1,000 km that the
  promise is about. Rounding a claim to 0.1 degree already moves it by up to 8 km.
- Standard algorithms that leave ties open (`sort`, `nth_element`) are used only on total keys, or where only the value
  is read. `tools/check-vectors` checks the result on two compilers, two optimisation levels and three processors.

**A bug that only 32-bit ARM showed.** Five of the six builds agreed, 64-bit ARM among them. The sixth gave wrong distances
everywhere, because the table's knots were made by shifting a `size_t`. Had we checked only the processors that we
expected, a volunteer's small board would have computed another verdict.
