# `init --fleet` took a failed read for an absent machine

Status: fixed

- **Found** by a model that tested the operator's tools with failing reads.
- **How it showed.** A relay moved to another machine while its old folder gave EIO. `init` made it a new key, or left it on both machines and deleted the old one's key. It exited with 0.
- **Cause.** Every error of a listing was read as "no such folder".
- **Fix.** One function lists folders, and fails unless the folder is absent. We found the same mistake where a client looks for its network's state, and where it removes expired ones.
- **A first fix** failed beside a volume's `lost+found`, which is now passed over.
- **Test.** `faults.fleet.a_failed_read_never_passes_for_an_absent_machine_or_key`. The clients' two have no test.
