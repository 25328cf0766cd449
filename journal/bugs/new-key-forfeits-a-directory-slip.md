# After a new key or address, one wrong directory costs a relay its verdict and its voice

Status: fixed

- **Found by** the history check, in `liars-everything`. The directories were short for one close, ten epochs after a full queue of changes. Six relays were `unlisted`, all of which had changed a key or an address.
  In the next epoch six honest relays were lost and three liars accepted, two of them in the town of one of the six. The twin has none of these errors, even with no time mended, so the roster is the cause.
- **Cause.** While a change waits, the roster's entry is not the one that directories list, and runs up arrears. Each such epoch takes four to clear, and a relay with arrears is not let pass for a close.
- **Fix.** Under version 2 the enrolment of a new key or address clears the arrears. A new claim or port does not.
- **Cost.** None to the bound on [swapped ids](swapped-ids-add-witnesses.md), by reading: it already allows for a block full of joins, which have no arrears, and such an enrolment takes the place of one of them.
- **Tests.** `Changes.ARelayThatHasJustChangedItsKeyIsLetPassForOneCloseLikeAnyOther` was the expected failure. `Changes.OnlyANewListingClearsArrears`, and `Unlisted.ANewAddressClearsArrearsFromVersion2On`, which also holds version 1 to its old result.
