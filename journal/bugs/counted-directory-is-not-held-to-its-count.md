# A plain directory's count was not enforced, and `directory` did not print it

Status: fixed

- **Found by** a model that tested the mend for cut directories.
- **How it showed.** A file that said 12 relays and listed 9 unlisted three. And nodes refused what `directory` itself printed, once the relay that sorts last had left.
- **Cause.** A wrong count only made the file count as one without, and nothing wrote a count.
- **Fix.** Fewer rows than the count are refused, and `directory` prints that line.
- **Cost.** A program that reads that output must skip its first line.
- **Tests.** `Following.APlainFileWithFewerRowsThanItCountsIsRefusedThoughItEndsAsItDid`, `faults.directory_feed.a_printed_directory_counts_its_relays`.
