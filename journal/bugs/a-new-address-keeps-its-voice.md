# A relay at a new address is heard before it is verified there

Status: open

- **Found by** a model, on real nodes. Two of Reykjavik's seven seats enrolled addresses in Frankfurt. They were never verified there, yet their dissent had the five honest refused in every epoch. The manual promises that they are no witnesses.
- **Cause.** Since version 3, `Standing::at_new_address` leaves `witness` set.
- **No mend was tried.** The same two could do this from their old addresses.
- **Test.** `NewAddress.HasNoVoiceUntilItIsVerified`, which is expected to fail.
