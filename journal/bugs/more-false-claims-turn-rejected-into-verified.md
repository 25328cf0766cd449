# More false claims turned `rejected` into `verified` in a study

Status: fixed

- **Found** by a model that tested release 0.5.0. One server in Frankfurt that claimed Paris was rejected, and six were verified.
- **Cause.** A witness was taken for misplaced if it beat light with as many verified hosts as accused the claim. Lies of under 1,000 km are verified at first, so the liars discredited the trusted probes that exposed them.
- **Fix.** A host counts against a trusted witness only where the other witnesses outvote that one. A first mend took any one conflict, and a second tester got six liars verified again with one misplaced probe, and 13 with anycast.
- **Cost.** A misplaced probe that no other time exposes gets the hosts around its true place rejected.
- **Test.** `test_no_number_of_small_lies_discredits_the_probes_that_expose_them` in `Study.Atlas`.
