# A reload under a hung follower can let waiting streams out

Status: open

- **Found by** a model that tested the follower with a real Tor.
- **What happens.** Streams wait for a circuit, as when no listed exit allows their port. The follower hangs, and Tor reloads. If Tor's command line, an `accept` in its torrc or a controller then replaces `ExcludeExitNodes`, the waiting streams leave by any exit.
- **Cause.** They have passed the hold, so that option is their only lock, and nobody is there to close them.
- **Tried.** A fragment whose `ExitNodes` names no real router would be a second lock, but it [stops Tor's onion services](closed-exit-hop-stops-onion-services.md). Decoys there [had holes of their own](streams-leave-a-hop-that-has-no-list.md).
- **Test.** `faults.tor.a_reload_lets_out_no_stream_that_waited_though_the_follower_hangs` is expected to fail.
