# In very short epochs a large node's own probes fill its line

Status: open

- **Found by** a model that tested the page.
- **How it showed.** `driftway-lab run --relays 600 --nodes 5 --epoch-seconds 20` verified about 75% of the honest, and raised false alarms for one node.
- **Cause.** That node has 120 relays on 12 Mbit/s. Its 10,300 pairs must fit 12 questions and 12 answers into 9 s, which takes 17 Mbit/s each way. Half of that is its partners' to decide. Hourly epochs need 0.06 Mbit/s.
- **Tried.** With no attack, three epochs of 20 s verified 63 to 77% before the probe thread [ran first](../starved-probes.md#running-first), and 79 to 95% after. Epochs of 40 s verify 96.6 to 98.0%, within 0.4 points of the same world without packets.
- **Tried.** [A first round at half of the rate limit](../probes/slow-first-round.patch). In the test's model of that line, 80% of the pairs then get a time within 1 ms of the truth, where 0.1% do today. That is short of 95%, costs every pair a turn, and cannot help a line that is half as fast. It was not kept, and not run on real nodes.
- **Left.** Asking less when answers queue was not built. A lower `probes_per_second` on all nodes has that effect, and the manual says what line the rate needs.
- **Test.** `ShortWindow.LeavesALargeNodesLineFreeForSomeOfEachPairsTurns`, which is expected to fail.
