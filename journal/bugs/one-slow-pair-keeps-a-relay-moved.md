# One slow pair keeps a remote relay `moved`

Status: fixed

- **Found by** the history check on 92df7b7e, in `liars-recovery`. A model replayed the record. Three honest relays in Kyiv and Seattle were `contested` from epoch 12 or 13 to the end in 21. Only 2 of their 36 to 38 kept pairs were still slower.
- **Cause.** A relay has also moved if the pairs that told against any one rival are slower, and it is back only at half of that share. A remote relay has few such pairs, so one partner decides. The same slander does not refuse it while it is verified.
- **Mended.** The lower bar for a return applies only to the share of all its kept pairs.
