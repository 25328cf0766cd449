# `judge --any-pairs` verified a host on its own rows

Status: fixed

- **Found by** a model that tried to break a fix. It was never released.
- **Cause.** [One-way rows](any-pairs-takes-missing-for-silence.md) counted both ways in any file, so a liar that ignored its near witnesses supplied their times.
- **Fix.** They do so only in a file that gives most pairs once. There a host's own rows must be trusted, which studies.md says.
- **Test.** `Study.Commands`.
