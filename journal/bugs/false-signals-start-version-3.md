# False signals can start version 3 without a quorum

Status: open

- **Known** from the project's own records: [the mend](false-upgrade-signals.md) covers only later switches. The log stalls until more nodes upgrade, and loses nothing.
- **Why it cannot be mended.** The switch and its committee are in the states that version 2 seals. Released nodes compute those, so any other outcome would split the network.
- **Test.** `Upgrade.FromVersion2IsNotStartedWithoutAQuorumByFalseSignals`.
