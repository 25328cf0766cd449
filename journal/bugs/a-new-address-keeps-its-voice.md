# A relay at a new address was heard before it was verified there

Status: fixed

- **Found by** a model, on real nodes. Two of Reykjavik's seven seats enrolled addresses in Frankfurt. They were never verified there, yet their dissent had the five honest refused in every epoch.
- **Cause.** Since version 3, `Standing::at_new_address` left its voice whole.
- **Fix.** Until it is verified at its new address, only its quick pairs count within 300 km. So a town whose relays all change their addresses at once can still vouch for itself.
- **Test.** `NewAddress.HasNoVoiceUntilItIsVerified`
