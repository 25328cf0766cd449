# `relaunch` advised giving up all standing if its directory listed one address family

Status: fixed

- **Found by** a model, by reading, and then on real nodes. All witnesses had two addresses, and the directory listed one of each. The command said that no founder would be a witness, and to launch anew.
- **Cause.** To lose an address is a change of address, and the command counted no witness at a new address. But such a witness still vouches for others.
- **Fix.** It counts every witness. On real nodes all are then verified again, with either family.
- **Cost.** None.
- **Not a bug.** Such a directory hides no node or later seal, since the roster's addresses are asked too.
- **Tests.** `faults.relaunch.a_directory_of_only_ipv4_keeps_the_witnesses` and `_ipv6_`. `a_node_that_the_directory_lacks_in_its_family_shows_a_later_seal` passed before the fix too.
