# `doctor` advised a `chmod` that would lock the node out of its key

Status: fixed

- **Found by** a model. Root owned a key, and an access list let the node's user read it. Run as root, `doctor` said to run `chmod 600`, which clears the list's mask.
- **Cause.** A key counted as private if its list named only the user who asked, and that need not be the node's. Every fault had the same advice.
- **Fix.** The node's user is one who may write its data folder, as its owner or by its list, whoever asks. Until there is a folder, it is the one user that the list names. For a file with a list, the advice is a `setfacl` that takes access from the others alone.
- **Test.** `Asking.test_doctor_never_advises_shutting_the_nodes_user_out_of_its_key`.
