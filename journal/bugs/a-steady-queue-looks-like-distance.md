# A queue that other traffic keeps full looks like distance

Status: open

- **Found by** a model, while it mended [probes that fill their own hosts](probes-fill-their-own-hosts.md).
- **How it shows.** If every packet of a node waits equally long for the whole epoch, the node reports those times, and does not warn. If that holds for most nodes, the epoch is complete. With all times 10 ms late, 3,000 simulated relays verified 58 to 65% of the honest, and with 100 ms almost none. No false claim was accepted, and the next sound epoch verified 95% again.
- **Cause.** Within one epoch such a node gets exactly the answers that it would get farther off. Only earlier epochs differ, as they do after a move.
- **Considered, and not built.** A node could withhold times that are all later than in the last epoch. But the rule is fitted on home lines that report their slow evenings. The rule could call an epoch incomplete if its median pair has slowed. But an incomplete epoch renews no pair's past, so a lasting change would stop the verdicts for good.
- **Test.** `Queueing.AQueueThatNeverShortensLooksLikeDistance`.
