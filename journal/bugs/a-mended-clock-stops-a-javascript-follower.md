# After its clock was set back, the JavaScript follower slept for as long as the clock had been ahead

Status: fixed

- **Found by** a model. With a clock that was two hours ahead for one refresh, it made no other in 26 epochs.
- **Cause.** It waited by the wall clock alone. The crate's manual slept by the steady clock alone, which misses a suspend.
- **Fix.** The core says how long to sleep, by both clocks, with the same code as the command's follower. The crate's loop uses `await_refresh`.
- **Test.** `StepsTest.ARefreshFallsDueByEitherClock`, and "a follower goes on after its clock is set back".
