# Changing a claim back could erase the standing that it should restore

Status: fixed

- **Found by** a model that tested the operator's tools. A witness tried three other claims and went back to its first, and was then no witness.
- **Cause.** `enrol` remembered the replaced entry before it reclaimed the old one. With three records kept, that evicted the one about to be reclaimed.
- **Fix.** In rule version 2 an id's records are trimmed once the block's changes are applied, and a witness's go last. Version 1 keeps its way, in `src/past/rule1/roster.cc`.
- **Cost.** It changes the state's hash, so an old network gets it at the switch.
- **Tests.** `Changes.AWitnessThatTriesOtherClaimsGetsItsStandingBack`, `Changes.TheOldestOfThreeRecordsCanBeReclaimed`.
