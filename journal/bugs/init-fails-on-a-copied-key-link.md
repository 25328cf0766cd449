# `init --fleet` failed on a moved key's link that had been copied as a file

Status: fixed

- **Found by** `test_a_run_may_be_killed_at_any_write` of `operator.fleet_test`. It came with [the link that a killed `init` leaves](a-killed-init-leaves-a-moved-key.md), and was in no release.
- **What happened.** `init` was killed while `keys/ID.key.moved` was there, and the folder was then copied by a program that follows links. In the copy, `init` failed.
- **Cause.** It passed over a file of that name, and then tried to make the link in its place.
- **Fix.** It takes such a file for one more old copy of the key, and removes it only if it has the moved key.
- **Test.** The same one. It still copies by following links, unless a link dangles.
