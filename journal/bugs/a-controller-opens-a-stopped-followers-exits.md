# After a follower stops, a controller's own exclusion opens the exit hop

Status: fixed

- **Found by** a model. It is new with [the exclusion that holds exits](../tor-exclusions.md). In release 0.5.0 the controller had to set `ExitNodes` for that.
- **What happened.** A follower for exits is stopped, and Tor is not reloaded. A controller, such as Nyx, then sets `ExcludeExitNodes`. Tor leaves through any exit that the new value allows.
- **Cause.** A follower that stops closes the hop by that option alone, and `SETCONF` replaces all of it. After a reload the fragment also holds streams, so the hop stays closed.
- **Fix.** A follower that stops makes Tor hold every stream too. A first fix, by decoys, [had holes](streams-leave-a-hop-that-has-no-list.md).
- **Cost.** Until a follower returns, Tor visits no onion service.
- **Left.** [A controller can still undo both closings](a-controller-can-undo-both-closings.md).
- **Tests.** `faults.tor.exits_stay_closed_after_a_stop_though_a_controller_sets_its_own_exclusion`.
