# A list of over about 25,000 relays would end Tor

Status: fixed

- **Found by** a model. It read that Tor hangs up at a command of 1 MiB, and exits when its owner's connection closes.
- **Cause.** The list went out as one command, of any length.
- **Fix.** Tor gets the fastest 20,000 relays, or 4,000 exits, and the account of the filters says so. No longer command is ever sent.
- **Test.** `TorChoice.KeepsOnlyTheFastestOfAListThatIsTooLongForTor`, and `TorChoice.ExcludesEveryOtherExitWithinItsRoomAndBesideTheUsersOwn`.
