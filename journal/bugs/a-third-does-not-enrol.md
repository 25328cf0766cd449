# A relay that a third of the committee lists does not enrol

Status: fixed

- **Found by** a model that checked clients' records. With 16 of 46 directories listing a joiner, it was not enrolled in 10 epochs.
- **Cause.** The manual and `explain` were wrong. The f + 1 are counted among a block's 2f + 1 lists, so it takes 2f + 1 directories to be sure.
- **Fix.** Both now say two thirds. The behaviour is right: a block cannot wait for more than a quorum of lists, and with fewer than f + 1 of them the colluders could enrol ids alone.
- **Tests.** None is new, since nothing but words changed. `tests/log/block_test.cc` holds the f + 1.
