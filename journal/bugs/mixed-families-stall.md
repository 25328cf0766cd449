# Members that cannot link to a quorum never resume after an outage

Status: fixed

- **Found by** a model that tested the core, with three IPv4 nodes, three IPv6 and one with both. Members whose inbound ports are closed are in the same case, as the project's own review had noted.
- **Cause.** Votes travel by gossip, but a restarted node took a quorum's word on the epoch and the close only over direct links.
- **Fix.** A node that has waited two seconds for that word calls the seats that it has no link to, through up to three others (`src/protocol/peers/roll_call.h`). They answer signed, over its nonce. A leader that never had a link to a member also gets the usual time to propose, not an eighth.
- **Cost.** Three small messages every two seconds while a node waits. A node serves eight calls a second. Only upgraded nodes answer or pass on a call.
- **Tests.** `test_two_families_with_one_node_that_has_both` in `tests/faults/addresses_test.py`, which stalls on b1e7676, and `Addresses/Outage`, with closed ports. The script that found it passes.
- **A test was replaced.** `Cutoff.MembersWhoCannotHearAQuorumGiveUpAFarCloseAfterThePlannedLength` relied on such members hearing no quorum. It now cuts the bridge, and a second test demands a seal within a minute without the cut.
