# A study without a beacon never rejects a claim that beats light

Status: fixed

- **Found by** a model that read the manual. With `--trusted`, a host that claimed Frankfurt and answered Madrid in 1 ms was only `unverified`, and was not placed. With `--any-pairs`, a RIPE Atlas anchor that beat light with dozens of partners was `verified`.
- **Cause.** The rule hears accusations only from the strangers that a beacon drew, and such a study has none.
- **Fix.** `src/study/contradictions.h` hears every witness, and passes over those that are misplaced themselves. On the anchors' mesh, 95 hosts have some accuser, so taking every word would have rejected dozens of sound claims. With all anchors trusted it rejects six. The data set suspects five, and names the sixth as the only partner of a suspect, so that one may be sound.
- **Tests.** `test_a_claim_that_beats_light_is_rejected_and_its_host_placed` and the next, in `tests/study/atlas_test.py`.
