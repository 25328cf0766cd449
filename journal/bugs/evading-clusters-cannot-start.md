# The lab's `--evade` founds a network that no node starts

Status: fixed

- **Found by** the history check: every node of `full-everything` stopped at once.
- **Cause.** A fifth of its liars were founders with a key that has torsion, which nodes have refused since [they check founders' keys](hand-made-genesis-skips-key-checks.md). No test gave that genesis to the check.
- **Fix.** Neither a genesis nor an enrolment can bring in such a key, so those liars take the four other means. `tests/lab_wire/evasion_test.cc` still probes one.
- **Cost.** None.
- **Tests.** `Evasion.GivesColludersEveryMeansAndTheHonestNone` runs the node's check on the genesis, and failed without the fix.
