# In three ways, the process that keeps a list could leave it in force

Status: fixed

- **Found by** a model that tested the mends for [edited lists](an-edited-list-is-never-withdrawn.md) and [malformed commands](malformed-fetch-refuses-the-wrong-hop.md), which caused the first two.

| How it showed | Cause | Fix |
|---|---|---|
| After two runs in one epoch and a prompt `sed -i`, the first run's hop and hook were used at the expiry. | Both lists had the same first line, and the lock went with the inode. | A run marks the file that it replaces, and that file's keeper ends. |
| Any unknown command that named a torrc overwrote it in silence, and nothing reloaded Tor. | Each stray word might be a mistyped `--out`. The keeper ended without running its hook. | Without `fetch`, it takes a real `--out`, and it says what it replaced. The keeper runs its hook for a refusal that came without one. |
| A hook that edits the file was not repeated after it had failed at the expiry. | Its edit passed for a later run's list. | It is repeated while the file holds a refusal. |

- **Cost.** A keeper ends a second later.
- **Tests.** In `faults.choice`: `an_earlier_run_does_not_take_over_a_list_that_is_rewritten_at_once`, `an_unknown_command_spares_a_list_and_a_refusal_without_a_hook_gets_the_lists` and `a_hook_that_edits_the_refusal_is_repeated_if_it_fails`.
