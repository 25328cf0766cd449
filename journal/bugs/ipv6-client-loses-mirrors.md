# A checkpoint named no IPv6 mirror, though healthy ones served there

Status: fixed

- **Found by** a model that tested the clients, in a network where two nodes of eight were dual-stack.
- **Cause.** Mirrors come from the verdict, which lists a second address only where enough witnesses of that family prove its location.
- **Fix.** A mirror that is named with one address keeps the second with which it was known, from the genesis or an earlier verdict.
- **Cost.** Clients keep trying a second address that is broken or given up, which takes up to 0.4 s when it is drawn first. A later joiner's second address stays unknown until a verdict proves it, since a client sees no other sealed list.
- **Tests.** `faults.addresses.a_client_with_only_ipv6_starts_from_a_checkpoint_where_few_have_both` fails without the fix. `Mirrors.KeepASecondAddressThatTheVerdictLeavesOut` has the cases.
