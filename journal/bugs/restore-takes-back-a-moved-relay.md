# A rebuild took back a relay that ran on another machine

Status: fixed

- **Found by** a model that tested the operator's tools. The key then ran twice, and `status` failed on both machines for good.
- **Cause.** `init --restore` took every key of the backup that the roster had.
- **Fix.** A relay at another address whose peer port answers is left out. If all are such, or the relays are at several addresses and this machine lacks any, the command refuses.
- Another model found that the first mend missed a rebuild at a new address, while the other machine was down.
- **Cost.** A rebuild behind a TCP proxy that accepts for a dead node needs `--force`, as does one of a machine with several addresses that are new, not yet up, or behind a NAT.
- **Test.** `faults.restore.the_key_of_another_machines_relay_is_not_run_twice`.
