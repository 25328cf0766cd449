# False signals can start version 3 without a quorum

Status: open

- **Known** from the project's own records: [the mend](false-upgrade-signals.md) covers only later switches. The log stalls until more nodes upgrade, and loses nothing.
- The switch and its committee are in the states that version 2 seals, which released nodes compute. All that a new node can choose is its own signal.
- **Tried.** [Nodes take their signals back](../version-3/withhold-signals.patch) in the notice's last epoch, unless the ready seats are a quorum even without 15% of the relays. In the simulator, with 20 seats, three silent colluders and 16 signals:

  | | Today | With the patch |
  |---|---|---|
  | 13 honest have upgraded, and the colluders signal. | Stalls in epoch 4 | Goes on under version 2 |
  | 16 of 17 honest have upgraded, and the colluders do not signal. | Switches, and goes on | **Had not switched after 20 epochs** |

- **Why no bar does better.** The two logs differ only in which relays collude. So nodes that avoid the stall give colluders, with one relay that is late or dead, a veto on leaving the old rules. With 256 seats of 9,000 relays they need no such help.
  The stall ends when honest operators upgrade, and that veto would never end.
- **No later release can mend it.** Nodes now run no version before 4, so only release 0.4.0 and older ones take part in that switch. What is left here is the frozen rule that recomputes it, which must not change.
- **Test.** `Upgrade.FromVersion2IsNotStartedWithoutAQuorumByFalseSignals`.
