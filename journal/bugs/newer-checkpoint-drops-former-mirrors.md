# A later checkpoint lost a client its mirrors' IPv6 addresses

Status: fixed

- **Seen when** a client refreshed in an outage, and then got a checkpoint of a later term from 0.2.0, which names only proven addresses.
- **Cause.** `Client::resume` took over a state's former mirrors only within one term. And a new checkpoint has a default state of its own, which never read the earlier one's mirrors.
- **Fix.** It takes them over in any term, and gives the checkpoint's mirrors their second addresses back. The mirrors of other default states are asked only when the client's own give no verdict, since nothing shows that an earlier checkpoint was genuine.
- **Tests.** `Mirrors.KeepTheirSecondAddressWhenALaterCheckpointThatLacksItFollowsAnOutage` and `faults.client_files.the_mirrors_of_an_earlier_checkpoints_state_are_asked_if_a_later_one_has_none_that_answers`. Both fail on 12eaaee.
