# A damaged head stopped a node with tickets, and gave no cause

Status: fixed

- **Found by** the fuzzer `table`, before version 3 was released.
- **Cause.** A store with tickets always names its keys in its head, and the start took that for granted. A head without them ended in "bad optional access".
- **Fix.** The node says that the store is damaged.
- **Test.** `Fuzz.ANodeWithTicketsRefusesAHeadThatNamesNoKeys`.
