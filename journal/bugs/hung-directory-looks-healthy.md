# A node whose directory read hung said nothing

Status: fixed

- **Found by** a model that tried to break a fix. It was never released.
- **Cause.** Its thread published a problem only once a read had returned.
- **Fix.** A read that has taken 10 s is a problem too.
- **Test.** `faults.directory.a_read_that_hangs_stops_neither_the_log_nor_sigterm`.
