# `relaunch` left out a relay whose second address the directory had dropped in the stall

Status: fixed

- **Found by** a model, by reading, and then on real nodes. The relay's folder spoke for no seat either, so the command could demand that a loss be accepted.
- **Cause.** A stalled log enrols no change, so the roster still had both addresses.
- **Fix.** The relay becomes a founder at the address that is left, with the standing that the log gives for that change.
- **Cost.** None.
- **Test.** `faults.relaunch.a_relay_whose_second_address_the_directory_dropped_in_the_stall_is_kept`.
