# The rule could not change without breaking released epochs

Status: fixed

- **Known from** the project's own records and a model's review. Version 1 was edited in place until its release, no test held a store of format 2, every genesis and relaunch began on version 1, and a study's state named no rule.
- **Fix.** `src/past/rule1` is the frozen rule, and `Rules` has a member for each sealed thing that differs. A genesis names its first rules in its format byte. An old study is told once that the rule has changed.
- **Options.** A new field in the genesis would have made released programs say only that bytes follow its end. With the format byte they name the cause, and old files keep their hash.
- **Cost.** Released clients cannot start from the genesis of a network that is founded or relaunched now. They can from its checkpoint.
- **Tests.** `Vectors.OfVersion1AreReproduced`, and `faults.released.*` on stores that the release wrote.
