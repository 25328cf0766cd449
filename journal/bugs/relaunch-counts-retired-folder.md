# `relaunch` counted a retired folder for a key that voted on elsewhere

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** After a relay was taken in by another node, `relaunch` took its old folder as that seat's word, and dropped
five sealed epochs with no warning.

**Cause.** A store spoke for every key that it had last hosted, however old it was.

**Fix.** All the folders are searched for the key's reports, lists, nonces and votes, in the roster, the journals and up to 48
blocks. A folder that has no record of one does not speak for the key. Neither does it if the key ran on in another folder, or the
directory lists it at another address. [One case cannot be seen.](relaunch-believes-its-folders.md)

**Cost.** A relay that was only renumbered during the stall does not count either.

**Tests.** `faults.relaunch.a_folder_does_not_count_for_a_key_that_went_on_without_it`, which fails on the release, and
`RelaunchTest.AStoreDoesNotSpeakFor*`. The script that found it passes.
