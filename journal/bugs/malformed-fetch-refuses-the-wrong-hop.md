# A malformed `fetch` could refuse the wrong hop, or leave the old list

Status: fixed

- **Found by** a model that tested the clients' mends. `--hop entry --hook exit 0` refused the exits, and `--out F -country IS` left the list in F.
  The model that mended it found that `-hop` and `-hook` printed the help and exited with 0, since they begin with `-h`. A third found that `--format torc` printed nothing.
- **Cause.** Any word that named a hop overrode `--hop`. And any doubt about `--out` spared the file, even one that was plainly a list in force.
- **Fix.** Each word is paired with its option, where `fetch` has that option. A mistyped format counts by its first letter. A sound `--hop` is believed, and otherwise the exits and any hop that a stray word names are refused.
  A torrc of `fetch`, or a file that a run still keeps, is withdrawn also if either the option or the command's name is mistyped.
- **Cost.** A torrc that is kept as a record is replaced if a malformed `fetch` without `--out` names it.
- **Tests.** In `faults.choice`: `a_malformed_command_line_refuses_the_hop_that_is_meant` and `a_malformed_command_line_withdraws_a_list_in_force_wherever_it_is_named`.
