# Pings that went to another address counted for an anchor

Status: fixed

- **Found** by a model that tested release 0.5.0. Three probes got a block page's address for its name, and the true anchor was `rejected`.
- **Cause.** Pings to its own address were taken at once. So those three were all that remained under its name, and passed for the usual ones.
- **Fix.** If the roster gives a host an address of that family, no ping to another counts for it, and a notice says how many were left out.
- **Test.** `test_a_ping_to_another_address_than_an_anchors_does_not_count_for_it` in `Study.Atlas`.
