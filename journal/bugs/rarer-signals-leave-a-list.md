# `SIGABRT` and other rare signals left a list in `--out`

Status: fixed

- **Found by** a model. `SIGABRT`, `SIGIO`, `SIGPROF`, `SIGVTALRM` or a real-time signal ended `fetch` before it had written the refusal.
- **Cause.** [The first mend](signal-leaves-an-old-list.md) named the signals to hold back.
- **Fix.** All are held back, apart from those that end nothing. `SIGKILL` and a crash still cannot be caught.
- **Test.** `faults.choice.no_signal_that_follow_can_catch_leaves_its_list_behind`.
