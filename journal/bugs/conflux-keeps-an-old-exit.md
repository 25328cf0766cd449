# After a reload, Tor could put new streams on an exit that the list had dropped

Status: fixed

- **Found by** a model that tested [the follower behind Tor](refusal-cuts-off-a-follower-behind-tor.md), with 100 ms each way to the guards. Up to three streams of four left by unlisted exits, also after a plain first list.
- **Cause,** as inferred from that. A conflux set that is half built at the reload builds its legs again to the same exit, and Tor attaches streams to it without looking at `ExitNodes`. On bare loopback, sets link too quickly for the tests to meet one.
- **Fix.** A follower for exits sets `ConfluxEnabled 0`, [except in a relay](a-torrc-turns-a-relays-conflux-off.md).
- **Cost.** Users lose conflux's speed. Tor 0.4.7 does not know the option, and refuses the file.
- **Tests.** `faults.tor.each_hop_keeps_to_its_list_and_a_refusal_carries_nothing` demands that no such set exists. The race itself has no test in the suite.
