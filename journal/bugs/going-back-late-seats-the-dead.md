# Late changes let the switch to version 4 seat the dead

Status: open

- **Found by** two models that tested [the mend](the-switch-seats-the-dead.md) on real nodes, with 40 relays. In each of three cases the switch's committee had no quorum:
  1. A third were dead and listed, and a fifth went back to the last release two epochs before the switch.
  2. A fifth had not upgraded, and 22% died two epochs before it.
  3. Under 60% reported, so the notice outlasted the withdrawn signals. In the next epoch the draw looked impossible, and so harmless, and all signalled again.
- **Cause.** Nodes decided on their signals by the block before. The draw uses the reports that are signed together with theirs.
- **Mended in part.** Released nodes compute that draw, so it stays. In the last two epochs whose signals count, a node signs only after the others' reports are due. By then each living key has either reported or drawn a ticket, so the pool shows the roster that the draw would use. The node takes its signal back if a quarter of that draw's pool would be dead.
  It also keeps it back while half of the steady relays do.
- **Why a quarter, and not the 10% that holds for a block.** Colluders can show different reports to different nodes, and a few withdrawn signals make the draw worse. They can reach a quarter only if over 15% of the honest are dead.
- **Options that lost, on argument.** Refusing the switch wherever many are dead stops it even when all the living have upgraded. Counting the dead by a node's own probes gives each node another figure, and so brings those few withdrawals about with no colluder.
- **Cost.** In those two epochs all reports leave together, 112 s before the close, and each block has a ticket for every relay: about 0.7 MB more at 9,000. A node that restarts in the three minutes before loses that report.
- **Left.** A model that tested this on real nodes showed two stalls. An outage in that epoch that leaves 10 to 25% of the pool dead is still seated, and silent colluders can then stop the log.
  And released nodes that start just as reports are due draw their tickets first, so they pass for nodes that will signal.
- **Tests.** `NewRules.WaitAfterASmallerOutageInThatEpoch` is expected to fail, and the second stall has no test. The mend has `NewRules.SeatNoDeadInPlaceOfRelaysThatGoBackAtTheLastMoment`, `NewRules.WaitAfterAnOutageInTheLastEpochWhoseSignalsCount` and `NewRulesWithFewReports`.
