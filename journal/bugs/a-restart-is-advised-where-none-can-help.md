# Messages advise a restart where none is possible or needed

Status: fixed

- **Found by** a model that read the code, and saw it in seed 2 of the simulator. A log that paused in epoch 0, or on version 4, was "paused until a restart".
- **Cause.** Four files each worded why the log waits, and none asked whether it could be restarted. A node without peers, or with a fast clock, also took its own trouble for a stall.
- **Fix.** `Wait` holds the cause as data, and words it in one place. `allows_restart` says where one is possible, and `NodeView::waits_with_its_peers` whether the fault is the log's. With too few pledges, the advice says that a restart needs as many.
- **Tests.** `Restart.IsNotAdvisedWhereNoneIsPossible` in `tests/lab_sim/restart_test.cc`, and the check of every pause in `lab/sim/simulation.cc`.
