# Under version 5, movers can stay verified

Status: open

- **Found by** playing [the scenarios of version 4](../rule-5-scenarios.md) against version 5.
- **Cause.** A mover had a real machine at its claim, so the proof does not bound it, and movers go on proving each other. The fitted part must see the move in the past of a few pairs.
- **Tried.** Training on movers of every size of crowd, with rehearsals and feigned faults.
- **Version 6** [holds a relay to the witnesses who once found it quick](../rule-6.md), which `ThinTowns` shows. Movers still pass where they meet under three of the honest and too few leave to seat a juror, or where the town had no honest witness.
  Those whom version 4 refused, and whom escorts proved again under version 5, have no such past left. Nothing was tried for them.
- **Found since,** on new seeds. Shuttlers reach 50% in towns of 250 to 280 keys with 13 to 23 honest. And in one world of five, 19 to 23% of the movers from thin towns pass: three such towns in Italy give each other a bearing of 150 to 360, which places them.
  [Wider juries and a refit](../rule-6-one-network.md) lowered the first, and neither was shipped. Nothing was tried for the second.
- **Tests.** `tests/attacks/version6/known_bugs_test.cc` lists them under this name.
