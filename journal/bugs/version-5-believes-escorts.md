# Under version 5, escorts can carry far liars in

Status: open

- **Found by** playing [the scenarios of version 4](../rule-5-scenarios.md) against version 5.
- **Cause.** An escort is a true witness, so its word is a proof. The fitted part must tell it from the honest witnesses who disagree.
- **Tried.** Training on escorts of every share, in the town and up to 1,200 km around it.
- **How it shows now.** A twentieth of a town's witnesses can renew a far founder's proof, and escorts keep a few dissenters from splitting a town. [Both buy honest relays](../rule-5-doubt.md), and leave the rest to the fitted part.
- **Tuned liars.** [A model found](../rule-5-steered.md) that liars can replay each epoch beforehand, and keep the delays that the fitted part likes. Three friends then get 15% of their newcomers in, and none without. No test plays that search.
- **A garrison that joins before the switch to version 6** is among the elders at once, where another waits two weeks. The proof then admits its far newcomers, and the fitted part refused over 99% of them in six worlds.
  Version 5 keeps no tenure to tell it by, and [counting only founders](../rule-6.md#what-failed) failed.
- **Tests.** `ThinTowns.ProveNoFarNewcomersOnTheWordOfAGarrisonThatIsAsOldAsTheLocals` is expected to fail. `tests/attacks/version6/known_bugs_test.cc` and `tests/lab_arena/version6_test.cc` list them under this name.
