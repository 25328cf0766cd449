# A huge or endless checkpoint, genesis or export was read until memory ran out

Status: fixed

- **Found by** a model that gave each option that names a file a sparse file of 12 GiB, an endless stream, and bombs of gzip and zstd.
- **Cause.** `read_file` had no limit unless its caller named one. Those files counted as the user's own, though users download them.
- **Fix.** It now stops at 256 MiB unless told otherwise. An export may have 1 GiB. Only a study's own measurements have no limit.
- **Tests.** `faults.budgets.every_kind_of_file_when_it_is_huge_endless_or_compressed`. `faults.budgets.messages_from_a_peer` sends a real node such junk as each kind of message, and found nothing.
