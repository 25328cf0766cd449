# Heirs carried far keys in

Status: fixed

- **Found by a model,** which attacked [a mend for successors](../rule-6-heirs.md) before any release had it.
- **How it showed.** A colluder outlived a remote town's honest founders, and 48 of its 48 keys were then verified from a far hub. And three lying founders got 21 of 48 far newcomers verified, by making each of four points around them the town's centre in turn.
- **Cause.** Any witness could take a departed founder's place, and the places belonged to whichever town the founders fell in.
- **Fix.** We took the heirs out again, so [successors are refused](turnover-wears-the-verdict-down.md) as before.
- **Test.** None of its own. `TorLike.LyingFoundersCarryNoFarNewcomersIntoEmptyPlaces` guards against the wider kind.
