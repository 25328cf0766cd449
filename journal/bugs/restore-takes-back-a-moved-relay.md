# A rebuild took back a relay that ran on another machine

Status: fixed

- **Found by** a model that tested the operator's tools. The key then ran twice, and `status` failed on both machines for good.
- **Cause.** `init --restore` took every key of the backup that the roster had.
- **Fix.** A relay at another address whose peer port answers is left out. If all are such, or this machine has only some relays' addresses, the command refuses.
- **Left.** If the other machine is down and this one has none of the addresses, as behind a NAT, nothing tells the two apart.
- **Cost.** A rebuild behind a TCP proxy that accepts for a dead node needs `--force`, as does one before all addresses are up.
- **Test.** `faults.restore.the_key_of_another_machines_relay_is_not_run_twice`.
