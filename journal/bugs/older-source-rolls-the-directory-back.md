# An older consensus rolls the directory back

Status: fixed

- **Found by** a model. A consensus of 20 hours ago undid joins and moves, in an edition with a new date. One from the future was taken too.
- **Cause.** The source's date was compared only with the clock, and only one way.
- **Mended.** An edition notes its source's date, and an older or future source is refused without `--force`. The note is outside the signed fields, so nodes of 6fb40cba take such editions.
- **Test.** `faults.directory_feed.an_older_or_future_list_of_tors_makes_no_edition`.
