# One verdict with few mirrors strands a client

Status: fixed

- **Found by** a model that tried other projects' reported bugs on this one. Its last mirror went, and it never asked the two that had come back.
- **Cause.** Each verdict replaced the whole list.
- **Fix.** A state keeps up to 2,048 former mirrors, with the checkpoint's. A refresh asks 16 of them last.
- **Cost.** Former mirrors' addresses get a request when no named one has the current verdict.
- **Tests.** `Mirrors.ComeFromGenesisAndThenFromEachVerdictsVerifiedRelays`. That fails on b1e7676, and the script that found it now passes.
