# Nine faults in the first mends of `fetch`

Status: fixed

**Found by** a model that tried to break those mends. None was released. A refresh with diagnostics may now take twice as long.

| It showed as | Cause | Fix | Test in `faults` |
|---|---|---|---|
| `flock FILE.lock fetch --out FILE` waited 60 s, and wrote the refusal. | The new lock on `--out` had that name. | It ends in `.driftway-lock`. | `choice.a_single_runs_list_is_withdrawn_at_its_expiry_unless_it_is_a_record_or_was_replaced` |
| An older run withdrew a newer run's valid list. | It took the file for its own only after its hook. | It does so as it writes. | The same |
| A malformed line with `--format ids` replaced any text file. | All text passed for ids. | Only bare words do, and not if a stray word follows `--out`. | `choice.a_malformed_command_line_withdraws_a_list_and_spares_any_other_file` |
| After a malformed line, a Tor with bridges refused its configuration. | The refusal named all three hops. | It keeps the file's hop, or the one on the line. | The same |
| In a stall with busy mirrors, `--diagnostics` gave no list. | The search used up the deadline that they shared. | Diagnostics have their own. | `client_files.diagnostics_come_though_the_search_for_a_later_verdict_ran_out_of_time` |
| `all_proxy` kept a torrc from being fetched at one's own node. | The check forgot that no proxy applies to loopback. | It knows that. | `proxies.a_torrc_is_not_fetched_through_what_may_be_the_tor_that_reads_it` |
| A dated CSV file with a hook was overwritten at its expiry. | Any hook made it a list in force. | Only if it replaces an earlier file. So the first of a series is not withdrawn. | `choice.a_single_runs_list_is_withdrawn_at_its_expiry_unless_it_is_a_record_or_was_replaced` |
| A hook that failed at the expiry left Tor its list. | It ran once, unseen. | It is repeated for up to an hour. | `choice.a_list_that_runs_renew_for_a_hook_is_withdrawn_though_that_fails_once` |
| One fingerprint among addresses was the only vanguard. | Any fingerprint narrowed the list. | It takes four. | `TorChoice.MakesNoLoneVanguardOfTheOneFingerprintAmongAddresses`, in `tests/client` |
