# Congestion of long routes within countries passes for a move

Status: open

- **It came with** [the mend for movers who feigned it](movers-pass-for-noise.md). A model found it, with no attacker.
- **How it shows.** With routes within the United States 40% slower, 90.9 to 93.8% are verified, where 94.2 to 96.3% were. With 15 ms more on all long routes within countries it is 82 to 87%, for 99%. It ends with the congestion.
- **Why the mend stays.** Without it, up to 1,030 relays in Frankfurt were verified as American.
- **Test.** `Congestion.OfLongRoutesWithinCountriesIsNoMove` is expected to fail.
