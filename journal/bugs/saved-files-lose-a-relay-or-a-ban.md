# Files as people save them could lose a relay or a ban

Status: fixed

- **Found by** a model, which gave 832 variants of 19 inputs to their commands: settings, keys, inventories, directories, bans, requests, histories of claims, Tor's lists, and a study's rosters, times and models.
- **How it showed.** No variant gave another result in silence, and none crashed. But:
  - A no-break space between two addresses, as a web page leaves it, made the row invalid, so `directory` skipped that relay.
  - A ban with a letter that no id can have banned nobody, and the command exited with 0.
  - Excel's line `sep=;` above a list of bans was called data, and the advice would have made it a ban.
  - From an earlier lead: a key of all zeros replaced a listed one.
- **Fix.** The space is one, the ban is refused, the hint is passed over, and the row with zeros is skipped.
- **Cost.** None.
- **Tests.** `Address.ReadsBothFamiliesAndNamesMistakes`, `faults.directory.a_ban_that_no_id_could_match_is_refused`, the header tests of `CsvReader`, and `DraftFromCsv.TakesNoPlaceholderForAKey`.
