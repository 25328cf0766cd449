# A machine that had lost one address could not start its node

Status: fixed

- **Found by** a model that tested probes and changes of relays.
- **How it showed.** Without its IPv6 address, each start failed, and all its relays and seats were gone.
- **Cause.** Every probe socket had to bind.
- **Fix.** A socket may be bound to an address that the machine lacks, and works once that is back. The start still fails if it lacks them all, which is a slip in the settings.
- **Tests.** `faults.addresses.a_member_starts_without_one_of_its_addresses_and_uses_it_once_it_is_back`.
