# `genesis` took two nodes that needed one port

Status: fixed

- **Found by** a model that tested launches.
- **How it showed.** Two nodes at one address with different peer ports both named mirror port 7401, and it said nothing.
- **Cause.** It compared only peer ports.
- **Fix.** It compares every TCP and UDP port of the nodes at an address.
- **Tests.** `test_genesis_questions_addresses_that_cannot_be_meant`.
