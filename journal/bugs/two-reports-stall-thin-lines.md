# Colluders who signed two reports stopped the log on thin lines

Status: fixed

- **Found by** a model that measured the costs of release 0.3.0. No node had a seal seven minutes after the close.

  ```sh
  driftway-lab run --relays 9000 --nodes 300 --epochs 1 --epoch-seconds 330 --warm-up-seconds 200 --deadline-seconds 300 \
      --family spread --least-verified 0 --most-accepted 1 --two-reports --line-mbit 10 --seed 5 --out DIR
  ```
- **Cause.** Every member asked for a tag of every part, and requests and views ran out on fixed timers before the bytes could arrive.
- **Fix.** Blocks travel in pieces, and nothing gives up on bytes that are coming. [The record](../block-transfer.md#the-weakness-stopped-the-log) has the options and figures.
- **What remains.** A node of 0.3.0 fetches and serves in the old way, so the stall is possible until most members have upgraded.
- **Tests.** `ThinLines.CarryABlockWhoseReportsWereSignedTwice` seals after 74 s without the fix, and 5.5 s with it. `BringAnOldEpochLittleMoreThanOnce` and `BringTheOpenEpochsReportsLittleMoreThanOnce` also fail without it.
