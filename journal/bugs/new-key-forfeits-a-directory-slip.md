# After a new key or address, one wrong directory costs a relay its verdict and its voice

Status: open

Known issue: A relay is `unlisted` for an hour and no witness for the next, which can let liars in | Directories are cut short for one close, soon after its key or address changed | `Changes.ARelayThatHasJustChangedItsKeyIsLetPassForOneCloseLikeAnyOther`

- **Found by** the history check, in `liars-everything`. The directories were short for one close, ten epochs after a full queue of changes. Six relays were `unlisted`, all of which had changed a key or an address.
  In the next epoch six honest relays were lost and three liars accepted, two of them in the town of one of the six. The twin has none of these errors, even with no time mended, so the roster is the cause.
- **Cause.** While a change waits, the roster's entry is not the one that directories list, and runs up arrears. Each such epoch takes four to clear, and a relay with arrears is not let pass for a close.
- **Why it stands.** The lists do not say whether an unlisted relay is dropped or changing. Clearing arrears at an enrolment would, by reading, let an operator [swap its ids](swapped-ids-add-witnesses.md) again, with a new key each time. No fix was built.
- **It fails `everything`** whenever the effect passes the twin's bounds. The scenario is unchanged.
