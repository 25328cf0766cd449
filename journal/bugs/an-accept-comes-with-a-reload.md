# An `accept` that came with a reload led around the list

Status: fixed

- **Found by** a model, by reading. It was never released.
- **What happened.** A follower [refuses an `accept`](a-replaced-exclusion-opens-exits.md) in the user's `ExcludeExitNodes`, since that comes before its own exclusion. If the line was added later, and Tor reloaded, the follower let streams pass all the same.
- **Cause.** It looked only when it took a Tor over.
- **Fix.** It looks at each change of Tor's settings, as it does for the lines that lead around a list of middles.
- **Test.** `faults.tor.an_accept_that_comes_with_a_reload_closes_the_hop`.
