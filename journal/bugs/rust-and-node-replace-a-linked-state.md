# The crate and Node replaced a state's link and its owner

Status: fixed

- **Found** by a model that tested the packages.
- **How it showed.** The state's path was a link to lasting storage. An app wrote epoch 4 over the link, and took epoch 2 at its next start. One run as root also locked a service out of its state.
- **Cause.** Both renamed a new private file over the path as it was given. So did the example in C.
- **Fix.** They replace the file that the links lead to, and keep its mode. The packages keep its owner too, and the crate's lock is open to all. They do not copy an access list, as the command does.
- **Test.** `state_is_a_link_to_lasting_storage`, in the table of tests/packages/interfaces_test.py.
