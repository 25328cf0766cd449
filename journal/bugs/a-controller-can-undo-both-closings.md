# A controller that replaces two of Tor's options opens a stopped follower's exits

Status: open

- **Found by** a model, as it mended [the same for one option](a-controller-opens-a-stopped-followers-exits.md).
- **What happens.** A follower for exits has stopped, and Tor is not reloaded. Another controller sets `ExcludeExitNodes`, and also turns `__LeaveStreamsUnattached` off. Tor then leaves through any exit that it allows. By reading, the second alone does that under a follower that fetches through its own Tor, and hangs with no list.
  Beside a running follower, a controller that kept resetting Tor's exclusions once got 6 streams of 283 out of the list, each before the follower had put them back.
- **Cause.** Tor obeys every controller, and with no follower nothing puts the options back.
- **Not done.** A follower that stops could end Tor, as one that is killed does. That would take down a Tor, with its onion services, at each restart of the follower. [The other ways](../tor-exclusions.md#after-a-follower-has-stopped) only add an option that a controller can replace too.
- **Test.** `faults.tor.exits_stay_closed_after_a_stop_though_a_controller_replaces_two_options` is expected to fail.
