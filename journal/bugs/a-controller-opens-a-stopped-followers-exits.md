# After a follower stops, a controller's own exclusion opens the exit hop

Status: fixed

- **Found by** a model. It is new with [the exclusion that holds exits](../tor-exclusions.md). In release 0.5.0 the controller had to set `ExitNodes` for that.
- **What happened.** A follower for exits is stopped, and Tor is not reloaded. A controller, such as Nyx, then sets `ExcludeExitNodes`. Tor leaves through any exit that the new value allows.
- **Cause.** A follower that stops closes the hop by that option alone, and `SETCONF` replaces all of it. After a reload the fragment also holds streams, so the hop stays closed.
- **Fix.** A follower that stops closes the hop a second time, by two other options. `ExitNodes` names only a few decoys, and `ExcludeNodes` bars those and every router that a `.exit` map names. So no one option opens the hop, and onion streams still pass. A follower that was behind its own Tor used to leave those held, and no longer does. The next follower takes its part out of `ExcludeNodes`.
  A Tor with full descriptors can take any relay as the exit for its own address. That one holds all streams instead, as after a reload. [Other ways](../tor-exclusions.md#after-a-follower-has-stopped) lost.
- **Cost.** Until a follower returns, Tor uses up to eight exits at no hop, and builds no onion circuit once all of those have left the consensus. A relay, or a Tor with full descriptors, visits no onion meanwhile.
- **Left.** [A controller can still undo both closings](a-controller-can-undo-both-closings.md).
- **Tests.** `faults.tor.exits_stay_closed_after_a_stop_though_a_controller_sets_its_own_exclusion`, and `TorChoice.BarsItsDecoysAndEveryNamedExitButAGuardOnlyIfItMust`.
