# A store that contradicted itself stopped the node by a stray exception

Status: fixed

**Known from** the project's own records.

**How it showed.** A head that named skipped epochs with no committee ended in `bad_optional_access`. The fuzzer had been told to
accept that, and a genesis that nobody can deal for.

**Cause.** Each value was taken on its own checksum.

**Fix.** A start checks that head, state, seal, decision and journal agree, and calls the store damaged if not. The fuzzer expects
both things again, and starts a node on an altered state too. 60,000 random alterations gave no stray exception. libFuzzer was not
run. No restart in 60 seeds of the simulator was refused by the check.

**Cost.** A start hashes the state and reads the journal once more.

**Tests.** `DataFolder.AStoreThatContradictsItselfIsDamaged`, and `Fuzz.ANodeRefusesAHeadThatContradictsItsStore`, which fails
without the check.
