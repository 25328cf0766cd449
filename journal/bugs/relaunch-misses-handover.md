# `relaunch` dropped the epochs of the next committee

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** Two members stopped after signing a handover and before seeing its seal. `relaunch` on their folders dropped
the two epochs that the next committee had sealed.

**Cause.** It asked for seats of the next committee only if a store held the decision, which is seldom on disk before the seal.

**Fix.** It asks whenever the kept block ends a term, in both formats.

**Cost.** It needs more folders at a term's end.

**Tests.** `ANotarizedBlockAtATermsEndNeedsTheNextCommitteeToo`. The script that found it passes.
