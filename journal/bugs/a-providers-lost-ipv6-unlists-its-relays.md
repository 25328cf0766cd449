# Relays were unlisted while they queued to give up an address

Status: fixed

- **Found by** a model that tested two address families, on real nodes. When the directory dropped the IPv6 addresses of 19% of the relays, 16% of the honest were `unlisted`, and the last for five epochs.
- **Cause.** A relay was listed only with both of its addresses. To give one up is a change of the roster, and a block takes those of a 32nd of the relays.
- **Fix.** A member also lists a relay if its directory has one of the two addresses, and it holds that relay's request for what the directory lists. That is the member's own word, so no format or rule changes.
- **Not chosen.** To count one address as enough, with no request, would let a relay keep an unlisted address for ever. To keep dropped addresses in editions would not help a plain directory.
- **Cost.** The dropped address can be offered until the relay's turn, if it still answers from the right place. That was ten epochs in a run with one change a block, and is up to 32 by the quota.
- **A second model's lead, not run.** A relay could show members different requests, so that none is enrolled, and keep its dropped address. So a member now counts only a request for which its list has no room. That change has no test of its own. Colluders who keep the queue full and ask at the last moment might still keep such an address of their own.
- **Test.** `faults.addresses.relays_that_queue_to_give_up_an_address_stay_listed_and_one_that_does_not_ask_is_not`.
