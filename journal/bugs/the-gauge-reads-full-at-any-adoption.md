# The gauge by which a launch is called safe read 100% at 5% adoption

Status: fixed

- **Found by** a model that rolled the audit out to 4 of 80 relays. The verdict said `enrolled: 4, directory_size: 4`, since the directory has rows only for relays that sent a request.
- **Fix.** The directory states the whole network's size in a column, under its signature, and a member puts that in its list. The field was always each member's own word, of which the block takes the median. So no encoding or check changes, and deployed clients get the true figure.
- **What lost.** A row with a void key for each other router would have worked on old nodes too, but their `relaunch` dials every row. A field in the signed line would need a second signature, which a mirror could strip.
- **Under version 4,** which cannot say "unknown", the sealed field is still the number of rows while most seats run 0.4.0, or the directory states no size. Those bytes are frozen.
  `status` and the metric used to repeat it. They now give no size unless the node's own directory states one, and never less than that. `RoutesTest.TheNetworksSizeIsNeverOnlyTheRowsThatVersion4Counts` shows it.
- **Test.** `faults.directory_feed.a_verdict_counts_the_relays_that_have_sent_no_request`. With `RELEASED_PROGRAMS`, one of its four seats runs the last release.
