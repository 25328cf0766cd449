# A newer checkpoint that is over 30 days old stops a `fetch` that was working

Status: fixed

- **Found by** a model that tested the clients. The young state was still in the folder, under another name.
- **Cause.** States are named for their starting committee, so that a forged checkpoint leaves nothing that a true one would use.
- **Fix.** A state lists the committees that it has followed. One that has passed through the checkpoint's committee stems from it, and is used.
- **Cost.** 32 bytes a term. A state of b1e7676 has no such list for its earlier terms.
- **Tests.** `a_newer_checkpoint_that_has_expired_does_not_strand_the_client` in `tests/faults/client_files_test.py`. It fails on b1e7676, and the script that found it now passes.
