# After a follower stops, a controller's own exclusion opens the exit hop

Status: open

- **Found by** a model. It is new with [the exclusion that holds exits](../tor-exclusions.md). In release 0.5.0 the controller had to set `ExitNodes` for that.
- **What happens.** A follower for exits is stopped, and Tor is not reloaded. A controller, such as Nyx, then sets `ExcludeExitNodes`. Tor leaves through any exit that the new value allows.
- **Cause.** A follower that stops closes the hop by that option alone, and `SETCONF` replaces all of it. After a reload the fragment also holds streams, so the hop stays closed.
- **Not done.** The follower could leave `__LeaveStreamsUnattached` on as it stops. But that also holds every visit to an onion service, which [a closed exit hop must not stop](closed-exit-hop-stops-onion-services.md). No option was found that holds only the streams that need an exit.
- **Test.** `faults.tor.exits_stay_closed_after_a_stop_though_a_controller_sets_its_own_exclusion`.
