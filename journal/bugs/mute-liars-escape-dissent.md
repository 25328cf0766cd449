# Liars escape dissent if those who drew an honest neighbour file no report

Status: fixed

- **Found by** a model that tested the verdict. 1,350 of 1,350 in Frankfurt passed for Iceland, with about 160 withholding.
- **Cause.** A witness dissented only from sides that it had timed, and a relay with no report was in no side.
- **Fix.** A witness disputes every party around it that has not shown it a good time. That also covers going offline, small groups and address families, and their special case is gone. The lab plays `dodge`, `groups` and `outposts`. That showed one more gain: 580 mute liars on a good route passed as strays, whose vote is more lenient. All marginal strays are now rationed. [rule-2.md](../rule-2.md) has the cost.
- **Tests.** `Dodging.ByTheLiarsWhoDrewAnHonestNeighbourGainsNothing`, and the family `dodging`. The first fails under version 1, and the script that found it now passes.
