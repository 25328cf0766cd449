# Nodes that all move to different ports at once never find each other

Status: open

- **Known** from the project's own records: [one new port for all is mended](all-change-their-port.md). Naming any node in `seeds` ends the stall.
- **Not built.** Neither the log nor the directory has the new ports. That leaves scanning for them, or listening at the old port too, which takes it from whatever the operator freed it for.
- **Test.** `faults.addresses.all_move_to_different_ports_without_a_seed`.
