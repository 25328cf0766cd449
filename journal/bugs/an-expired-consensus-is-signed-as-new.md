# `directory` signed an expired source as a new edition

Status: fixed

- **Found by** a model that ran the manual's hourly job on a Tor that had gone dormant.
- **How it showed.** For 27 hours it signed newly dated editions with a moved relay's old address, and said nothing. An Onionoo document did the same, and a stale edition given as `--directory` came out fresh at any age.
- **Cause.** It looked only at the consensus's start, and allowed it the day of grace that Tor allows its clients. A Tor with no traffic stops fetching after 24 hours, which the manual did not say.
- **Fix.** Each source that states an end is refused after it, even with `--force`. An edition that is made from another ends no later. The manual's torrc keeps Tor awake.
- **Test.** `faults.directory_feed.no_source_that_has_expired_is_signed_as_new`.
