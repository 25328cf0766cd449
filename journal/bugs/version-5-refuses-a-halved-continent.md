# Under version 5, dissenters who halve each town can get a continent refused

Status: open

- **Found by a model,** in [its attacks on version 5](../rule-5-attacked-again.md). True witnesses join every American town, half as many as its honest relays and two more. Then they are 45 ms slow with their neighbours.
  Nearly all of America is refused for as long as they go on, which is a fifth of the honest. It takes 11% of the roster, and version 4 does no better.
- **Cause.** A halved town places no other, so no town is left that could clear the rest. With the towns of under four relays spared, it costs 4 points and not 20.
- **Tried.** Two or three keys to a town did as much, until only halved towns lost their vote.
- **Test.** `Adversary.DissentersWhoHalveEachTownDoNotRefuseAContinent` is expected to fail.
