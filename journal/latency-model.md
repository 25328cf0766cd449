# The latency model

**Problem.** The rule needs to know what is too fast for a distance, and what is usual. VerLoc's one curve, fitted in
Europe, is faster than fibre beyond 3,300 km, and says nothing about spread.

**Choice.** Three percentiles (2, 50, 90) at up to 18 distances, joined by straight lines. No formula was fitted, because
the data has steps that a smooth curve would hide: the median takes 95 ms for 4,300 km but only 101 ms for 6,200 km,
which is the distance of the well-served North Atlantic routes.

- Percentiles are taken of the time *beyond fibre's*, and fibre's time at the band's median distance is added back.
  Otherwise a band 3,000 km wide adds 30 ms of its own to the spread.
- Curves are made monotonic: the fastest by lowering, since it is a floor, and the others by raising.
- Everything is in integers, so `fit` gives the same file on every machine.

**Wrong positions.** Some anchors are not where their hosts say. Dropping only the impossible samples would keep such a
host's other samples, which are just as wrong. Dropping both ends of each would take dozens of good hosts for the worst
one. `fit` drops the host with the most impossible samples, recounts, and repeats.

It drops 17 hosts. The data set's own list of suspects has 18, and 15 are on both. It allows 16 km for rounding to the
grid, which clears Sao Paulo (2 km too fast). Where the impossible samples are between just two hosts, nothing says which
is wrong and the tie goes by order: we drop 6822 where the list names 7061, and 6661 where it names 7003.

The fit's figures are in `docs/studies.md`. They are measured on the data that was fitted, which with 48 fitted numbers
and 417,000 samples overstates nothing, but says nothing of another year's network.

**Known gaps.** The anchors have no home lines, and theirs is a week's minimum, not an hour's. Both make real relays
slower than the model, which is the safe side: slow answers prove nothing. The model is never refitted from reports,
since many small lies would move it.
