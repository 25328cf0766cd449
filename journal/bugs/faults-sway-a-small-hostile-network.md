# A small network with 26% colluders is judged worse after faults

Status: unexplained

- **Found by** the history check on b5767b7d, in three runs of 121 relays, of which 32 collude. No accuracy is promised with so many, but the check allows a fault only so much harm beyond its twin.
- **`third-odd_partitions`.** Epoch 4 accepted four false claims of 33, and both twins none. It was the first complete epoch after a partition, and two nodes were short of CPU in it. Epoch 1 had accepted the same four, and epoch 5 accepted none.
- **`third-partitions`.** Six honest relays around San Francisco were `contested` from epoch 1, before any fault, through epoch 12. Both twins verified them in epoch 10. The run's average was also just under its bound.
- **`third-wild_clocks`.** Epochs 12 and 13 accepted two false claims that both twins refused. They had been refused since epoch 2, and got in during epoch 11, which verified only 41% of the honest. So there a disturbed epoch let liars in, and they stayed for two more.
- **Cause.** Not found. In the first two, a wrong first verdict lasted longer than in the twins. An incomplete epoch changes no standing, whereas a twin judges every epoch, so the twins may just have had more epochs in which to recover.
  That would not explain why refused liars came back right after an incomplete epoch, as two did in epochs 12 and 16 of the second run.
- **Test.** None but these runs, which keep real time and draw new beacons. All had passed on bd056f55, under an earlier rule. They were not run again.
- **With at most 15% colluding,** we could not bring it about under version 4. `FaultsAdmitNobody.ThatHaveJustEnded` follows refused founders and movers through five kinds of disturbed epoch in eight worlds, and none comes back.
- **Again on 6a7f4dfe,** with version 4 and four cores for each run. `third-crashes` and `third-wild_clocks` passed. `third-odd_partitions` failed: six or seven honest relays that its twins verify were refused in epochs 7 and 13, and epoch 5, which had a fault, accepted two liars that they refuse.
- **Traced on a05650f5,** from a node's explanations in another run of `third-odd_partitions`, which accepted two pairs of lying founders that its twins refused.
  One pair got in through [a lost report](a-lost-report-joins-a-dissenter-to-liars.md), which needs no more colluders than those two, and is fixed.
  The other claimed Sofia, 22 ms from its only honest witness, and passed for two epochs. Nobody was missing in the first, so that looks like a close case that noise decides. Made-up worlds with three hosts and three rifts never let such a pair in.
- **On 205456d5,** with that mend, `third-odd_partitions` passed. `third-wild_clocks` failed: six or seven honest relays stayed unverified that its twins verify. That was not traced.
