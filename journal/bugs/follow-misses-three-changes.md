# `--follow` missed the end of its consensus, a second removal of its file, and a failed hook at its own end

Status: fixed

- **Found by** a model that read the client's code.
- **Cause.** It listed again only when a file or the verdict changed. Two removals gave the same empty stamp. At a signal it skipped a refusal that it had already written, though the hook had failed for it.
- **Fix.** A list knows until when it holds. After each write the next look reads the file. A hook that has failed runs once more at the end.
- **Cost.** None.
- **Tests.** In `faults.choice`: `follow_refuses_when_its_consensus_runs_out_between_two_refreshes`, `follow_notices_each_removal_by_its_hook` and `follow_runs_a_hook_that_failed_on_a_refusal_again_before_it_ends`.
