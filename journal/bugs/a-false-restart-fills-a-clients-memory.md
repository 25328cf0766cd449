# A false restart fills a client's memory

Status: fixed

- **Found by** a model. 130 KB of gzip from one mirror, as the proof of a made-up restart, took every kind of client to 1.7 GB. A false signed checkpoint took 819 MB.
- **Cause.** A decoder allowed 48 bytes of memory for each byte of input, so the sender chose the bound. A proof could have 128 MiB, and had no bound on its counts.
- **Mended.** Every decoder has [a fixed budget](../budgets.md) above its input's size. For a client's files that is 4 MiB, and a proof has at most 60 MiB. A signed checkpoint has at most 8 MiB.
- **Cost.** A client cannot follow a restart of over about 150,000 relays whose base is the last epoch of version 4, since that proof holds the whole state. It needs a new checkpoint.
- **Test.** `faults.budgets.files_from_a_mirror` and `Codec.ALongInputBuysNoMoreThanItsBudget`.
