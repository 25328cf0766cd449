# Gaps in the tests, where nothing had been eased

Status: unfinished

Known from the project's own records. These are no limits, but work that is still to do, and [the leads](../leads.md) point here.

| Gap | Now |
|---|---|
| No test noticed a doubled wait. | `Timeouts.OfAnHourlyNetworkAreTheseAtMost` does. No benchmark has a leader that lists and then stays silent. |
| The fuzzer's withdrawn expectations | [Restored](altered-store-stops-the-node-uncleanly.md), which a second model confirmed by reading. |
| The `peer` fuzzer is shallow. SQLite's file, the HTTP parser and the C interface's arguments are not fuzzed. | The HTTP parser now is, which found [one fault](an-empty-chunked-body-aborts-a-debug-build.md). The rest is unchanged. |
| No full sweep has run since the referee counts lists, and it counts none for enrolments, evictions or lateness. | The sweep is part of the last check. The rest is unchanged. |
| The models are not tied to the code, and leave out lists, gossip and clocks. | Unchanged. |
| Never run on real processes | Two builds, new rules, and flapping at 9,000 relays now have scenarios. Lying leaders, dealers and openers have `Cluster.AgreesBesideLyingSeats`. On one machine, partitions' times are exact. |
| The wrong-clock mend had no clean run. | `clocks` and `wild_clocks` passed in both clusters. |
| No test fails if another epoch's flag for a far close is counted. | `Cutoff.IsNotGivenUpForAnotherEpochsFarClose` does. |
| No run has had 1,000 machines. | They cannot be had. |
| A few failed downloads, and a drift of the probes' times, on separate machines | Not explained. Their records are gone. |
| The beacon's test of every size was off, and two tests skip without IPv6 or nginx. | `BeaconSizes` runs it in 16 slices. CI installs nginx. |
