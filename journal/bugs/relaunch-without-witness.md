# `relaunch` wrote a genesis with no witness

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** The new network never verified anybody.

**Cause.** Nothing counted the founders with a voice.

**Fix.** The summary counts them, and no genesis is written with none.

**Tests.** `ThoseThatWereVerifiedStillAreAndSomebodyMustBeAWitness`. The script that found it passes.
