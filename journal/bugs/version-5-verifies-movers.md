# Under version 5, movers can stay verified

Status: open

- **Found by** playing [the scenarios of version 4](../rule-5-scenarios.md) against version 5.
- **Cause.** A mover had a real machine at its claim, so the proof does not bound it, and movers go on proving each other. The fitted part must see the move in the past of a few pairs.
- **Tried.** Training on movers of every size of crowd, with rehearsals and feigned faults.
- **Tests.** `tests/attacks/version5/known_bugs_test.cc` lists them under this name.
