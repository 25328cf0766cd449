# A replaced machine that came back stopped its replacement's votes, and nothing said so

Status: fixed

- **Found by** a model that did users' work from the manual alone.
- **Cause.** Each node put the other into quarantine in turn, which only the log told. `status` passed, and `doctor` blamed UDP.
- **Fix.** `KeyWatch` notes every report or nonce of a hosted relay that the node did not make. That is a trouble in `status`, `doctor` and the metrics until two epochs have passed without one, since each node sees a nonce of the other's in every second epoch.
- **Test.** `faults.health.a_dead_machine_that_comes_back_beside_its_replacement`.
