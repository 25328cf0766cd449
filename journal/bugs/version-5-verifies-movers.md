# Under version 5, movers can stay verified

Status: open

- **Found by** playing [the scenarios of version 4](../rule-5-scenarios.md) against version 5.
- **Cause.** A mover had a real machine at its claim, so the proof does not bound it, and movers go on proving each other. The fitted part must see the move in the past of a few pairs.
- **Tried.** Training on movers of every size of crowd, with rehearsals and feigned faults.
- **Version 6** [holds a relay to the witnesses who once found it quick](../rule-6.md), which `ThinTowns` shows. Movers still pass where they meet under three of the honest and too few leave to seat a juror, or where the town had no honest witness.
  Those whom version 4 refused, and whom escorts proved again under version 5, have no such past left. Nothing was tried for them.
- **Mended since:** [more keys for each local](more-keys-outweigh-a-towns-locals.md), [feigned detours](feigned-detours-silence-a-towns-locals.md), and [towns that place each other](lying-towns-place-each-other.md). On unseen seeds, shuttlers went from 13% to 4%.
- **What is left.** A handful who leave a town in one hour lose too few pairs to show. With slander and 100 keys for each local, 14% pass. Friends who play a juror in most towns raise the bar for a sitting, and 47 to 79% of the movers then pass at 25 keys for each local.
  That is the twin of `TwoWorlds.AFewWhoDisputeEveryTownOrAFloodBehindThem`: without the bar, the same friends could refuse every relay that other towns do not place. `Movers.GainNothingByJurorsThatFriendsPlayInEveryTown` is expected to fail.
- **Tests.** `tests/attacks/version6/known_bugs_test.cc` lists them under this name.
