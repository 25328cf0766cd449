# A checkpoint of a later term sets a valid saved verdict aside

Status: limit

- **Found by** a model that tested the clients. With a renewed checkpoint and no mirror in reach, `fetch` exits with 1, though its state holds a verdict that has not expired.
- **Why it stays.** An earlier committee signed that verdict, and neither file has the handover between the two. Offline, a true state cannot be told from one that stems from [a forged checkpoint](bad-checkpoint-outlives-its-use.md), which the new one must shed.
- **Changed.** The manual and the C header promised the saved verdict without this exception, and now state it.
