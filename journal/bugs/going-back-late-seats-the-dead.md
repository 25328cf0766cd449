# Late changes let the switch to version 4 seat the dead

Status: open

- **Found by** two models that tested [the mend](the-switch-seats-the-dead.md) on real nodes, with 40 relays. In each of three cases the switch's committee had no quorum:
  1. A third were dead and listed, and a fifth went back to the last release two epochs before the switch.
  2. A fifth had not upgraded, and 22% died two epochs before it.
  3. Under 60% reported, so the notice outlasted the withdrawn signals. In the next epoch the draw looked impossible, and so harmless, and all signalled again.
- **Cause.** Nodes decided on their signals by the block before. The draw uses the reports that are signed together with theirs.
- **The first mend.** Released nodes compute that draw, so it stays. In the last two epochs whose signals count, a node signs only after the others' reports are due. By then each living key has either reported or drawn a ticket. The node takes its signal back if a quarter of the draw's pool would be dead.
  It also keeps it back while half of the steady relays do.
- **Why a quarter, and not the 10% that holds for a block.** Colluders can show different things to different nodes, and a few withdrawn signals make the draw worse. They can reach a quarter only if over 28% of the relays are already dead or behind.
- **Two more stalls** were shown on real nodes by a third model. An outage in that epoch that left 10 to 25% of the pool dead was still seated, and silent colluders then stopped the log.
  And released nodes that started just as reports were due drew tickets, and so passed for nodes that would signal.
- **The second mend.** A node that waits to signal now sets eight bits of its ticket, and no other ticket counts as a signal. The test counts the living signals, so a draw that looks impossible no longer looks harmless.
  And if by the last block over a tenth have not signalled, a node takes its signal back as soon as over a tenth are dead with theirs. Colluders cannot split the nodes to any effect on that.
  The block is the same for all. If over a tenth are really dead, every node sees it. If fewer are, even a pool with all of them and all the colluders has two thirds that vote.
  With at most a tenth behind, an outage harms the switch only from 18% on, where silent colluders would stop the sitting committee too.
- **That mend at first let one fast clock put the switch off for ever,** as a model showed on seven real nodes: the node looked before anyone had drawn, and took all for dead. Now a node goes by the block alone if those that had signalled and show life are at most a third. Counting only living signals let a switch stall when five of seven went back (`NewRulesInASmallNetwork`).
- **Left.** Over a tenth are dead with their signals, at most a tenth are behind, and in the last epoch whose signals count a further 8 to 19% die or go back. Silent colluders can then stop the new committee, until some of those return.
  Relays that go back after they have drawn that epoch's ticket are seated, like those that die in the last epoch of any term.
- **Why no threshold closes that.** Three colluders of 20 can show any one node exactly what the expected failure shows it. If that makes a node withdraw, they pick five nodes, and the pool then has all five dead relays and themselves.
  If the dead alone make every node withdraw, a tenth who signal and then play dead put version 4 off for ever, and `NewRules.DoNotWaitForOneStraggler` fails.
  It takes a decision that the log has agreed on, which is what version 4's own draw has. Version 3's sealed bytes have no room for it.
- **Other options that lost, on argument.** Signing in turns, so that later nodes see the earlier ones withdraw: colluders can fake 15% of withdrawals at the turn after which the switch cannot be stopped.
  Two reports from each relay, of which the leader picks one: released nodes take that for a key that runs twice. Counting the dead by a node's own probes gives each node another figure.
- **Cost.** In those two epochs all reports leave together, 112 s before the close, or 75 s if the signal is in doubt, and each block has a ticket for every relay: about 0.7 MB more at 9,000. A node that restarts in the three minutes before loses that report.
  The marked tickets have 54 random bits, where a new store's have 46. The switch now also waits while over a tenth are behind and over a tenth dead, where the two could be a third together. Colluders need 5% of the honest for that, as they do to keep the notice from beginning.
- **From version 4 on** the log makes that test itself, so release 0.5.0 has neither mend: they ran only under version 3. The tests now play the switch from version 4, where the case under "Left" passes.
  Two others fail there, as they would with release 0.4.0. Relays that go back just as reports are due have no time to report, so their last signals stand. If they and the dead are half of the relays, the draw takes that for a stall, and seats them.
- **Why the switch to version 5 keeps that window.** Version 4 fixes the draw and the switch as the term's last epoch opens. Whoever goes back in that epoch is seated, and no node has a choice left. The two mends above would win back only the epoch before, and only if half of the relays miss it.
  The log then waits, loses nothing, and goes on once those nodes are upgraded again, as each tells its operator. [Two more attempts failed](../version-5.md#the-switch-from-version-4), and version 5 closes the window for later switches.
- **A restart from the last epoch of version 4 ends the stall** if 60% of the relays still run version 5. The two expected failures leave 50% and 29%, and [no restart is safe](../restart.md#what-is-impossible) with so few.
  The others look just like relays that have upgraded again behind a partition, where they and the colluders could restart the log themselves.
  [The operator's word](../operators-word.md) does not help either, since those relays have their disks, and lack the program.
- **Tests.** `NewRules.GoOnOnceThoseThatWentBackTooLateHaveUpgradedAgain` and `NewRules.GoOnByARestartIfThreeFifthsStillRunThem` show the two ways out. `NewRules.SeatNoDeadInPlaceOfRelaysThatGoBackJustAsReportsAreDue` and `NewRulesInASmallNetwork.WaitIfMostGoBackJustAsReportsAreDue` are expected to fail.
