# Lost disks stop the log for good, though no seat lost one

Status: open

- **Found** by a model that wrote none of the restart, in the simulator.
- **What happens.** A quarter of the relays lose their disks in one epoch, and another quarter in the next. Every node runs, and the committee is whole. Only half of the regulars pledge, so the log waits. No restart is possible either, so it takes the old disks or a new launch. Version 4 goes on.
- **Cause.** A new store has forgotten what its key endorsed, so it pledges only once it holds the tickets of two states. The second quarter's tickets need a block, and that block needs their pledges. With 15% silent, 13% in each epoch are enough. A key that runs on two machines does not pledge either, since its ticket keeps moving.
- **Why it is hard.** If a new store pledged sooner, the model would fork: see `NEW_TICKET_SPEAKS` and `ANY_STORE_PLEDGES` in [the restart's design](../restart.md#the-options-that-lost). A fix must show some other way that the lost stores endorsed nothing.
- **Test.** `LostTickets.OfAQuarterOfTheRelaysInEachOfTwoEpochsStopNothing`, which is expected to fail.
