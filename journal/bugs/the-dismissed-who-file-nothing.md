# Dismissed relays that filed nothing were never forgotten

Status: fixed

- **Found by** a model that tested the mend for [two dismissed relays](the-dismissed-refuse-their-town-after-the-next-fault.md). They still kept their town refused after its next fault.
- **Cause.** Only a relay's own report could show that it was slow with the town.
- **Fix.** It is enough that the town has shown it no good time.
- **Test.** `Dismissal.OfThreeWhoThenFileNothingDoesNotRefuseTheirTownAfterAFault`.
