# A seat that is reached at an address which the committee lacks is cut out of the voting

Status: fixed

- **Found by** a model that tested the core, in 11 of 20 networks in which a relay took a new key and a new address at once.
- **Cause.** Only the side that dialled proved a key, and the mover gave up that link as a duplicate.
- **Fix.** The side that answers proves its seats too, and a link is given up only for one from which the far end can tell as much. See [many-addresses-stall](many-addresses-stall.md).
- **Tests.** `Addresses.ASeatThatIsDialledAtAnAddressWhichTheCommitteeLacksIsHeard`. The script that found it passes.
