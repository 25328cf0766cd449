# Under version 5, a chain of single keys carries a far liar into an empty place

Status: open

- **Found by a model,** in [its attacks on version 5](../rule-5-attacked-again.md), on a running network. From one machine in a town, single keys claim empty places 40 to 110 km apart. Each is a small lie, and becomes a witness.
  The last proves a newcomer who claims a place 200 to 400 km from that machine, and runs over 1,000 km away. All pose as data centres with direct routes.
- **How it shows.** At 270 km, 78% of 80 liars are verified with seven escorts and twelve far hosts, and 21% with five and one. Five escorts and no stone get 18%. Version 4 accepts 70, 59 and 45%.
- **Cause.** No honest witness is near enough to disagree, so the proof admits it. The fitted part takes the stones for honest hamlets that agree.
- **Tried.** A first proof is carried 333 km at most, and each step of a chain counts twice. That took the longest ladder from over 900 km to under 500. Training on stones of several keys refused only those.
- **Since then.** [Lessons of this kind](../rule-5-two-fits.md) took the first figure to 16% with weights `9b1559cc`. The proof still admits the ladder, and one that is tuned against these weights may do better.
- **Test.** `Adversary.AThinLadderProvesNoFarLiar` is expected to fail. It asks the proof alone, since fits differ widely.
