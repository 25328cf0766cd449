# After its peers' crash loop, a node dials nobody for ten minutes

Status: fixed

- **Found by** a model, on real nodes with hourly epochs.
- **Cause.** A link that ends at once counts as a refusal, and four bring a wait of up to 600 s. Only a new epoch cleared that, and a node without links enters none.
- **Fix.** The long wait is only for a node that has eight neighbours, and whose epoch is not overdue. Any other waits 45 s at most.
- **Cost.** In a stall, a full node is dialled ten times as often by those that it turns away.
- **Tests.** `tests/protocol/peers/dialler_test.cc`.
