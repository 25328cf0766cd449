# A node with both address families that lost IPv4 never dialled IPv6

Status: fixed

- **Found by** a model that tested real nodes. Its seat was lost to the log, and with two of four such nodes the log stopped.
- **Cause.** A node chose one endpoint for each peer. Only a node without listeners ever changed family, and it did so for all peers at once.
- **Fix.** A peer is a list of endpoints, and the other family is dialled for each peer whose first fails or takes over 2 s. That holds for neighbours, seats and keepers, and replaces the switch of families. `doctor` tries every endpoint, and names a family that is dead.
- **Cost.** A dead peer with both families is dialled twice as often.
- **Tests.** `Addresses.NodesThatLoseOneFamilyGoOnOverTheOther` and `faults.addresses.a_member_that_loses_one_family_goes_on_over_the_other` fail without the fix.
