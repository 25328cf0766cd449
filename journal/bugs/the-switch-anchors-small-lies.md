# The switch to version 5 anchors a small lie at its claim

Status: open

- **Found by a model,** in [its attacks on version 5](../rule-5-attacked-again.md). Under version 4, colluders claim a chain of empty places that leads away from their machine. Each is a lie of under 1,000 km, and is verified.
  After the switch they prove newcomers at the chain's end, over 1,000 km from every machine that the operator ever had. All founders and honest relays are at their claims. 6% of 204 such liars are verified.
- **Cause.** An inherited anchor is as wide as the times with neighbours allow. In an empty place those are the liars' own friends, so the anchor is a few kilometres wide and holds no machine.
- **Not tried.** The widest anchor for every witness of a small town. More keys would defeat that, and version 4 keeps nothing from which a sound anchor follows.
- **Version 6 keeps these anchors.** The only sound radius is the least that other towns rule out, which is none for most remote towns, and a wide anchor never narrows again.
  The next thing to try is to let an inherited anchor that other towns do not confirm, and all that descend from it, prove only its own town.
- **Test.** `Adversary.TheSwitchAnchorsNobodyWhereItsOperatorHadNoMachine` is expected to fail.
