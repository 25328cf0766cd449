# A refusal had no addresses or fingerprints

Status: fixed

- **Found by** a model that tried to break the mends as a user.
- **Cause.** Only its ids were filled in, and it lacked the columns of `--consensus`. A script that read `address` or `fingerprint` got an empty list, which is what a refusal is there to prevent.
- **Fix.** It has the same columns as a list, with addresses that no host has.
- **Test.** `faults.choice.no_column_that_names_a_relay_is_empty_in_a_refusal`.
