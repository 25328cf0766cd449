# Nodes that all moved to different ports at once never found each other

Status: fixed

- **Known** from the project's own records.
- **Cause.** Peers dial the port that the log has, and a new one needs a block.
- **Fix.** A node also listens at its former port until the log has the new one. The port may have been freed for another program, so it does that only if the port is free, and after 15 s of being cut off or overdue.
- **Cost.** A program that wants the former port cannot start during such a stall.
- **Left.** If every former port is taken or closed too, no node can know where another is, and `seeds` must say.
- **Tests.** `faults.addresses.all_move_to_different_ports_without_a_seed`.
