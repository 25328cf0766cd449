# Three names under one domain, or one `.onion`, counted as three hosts

Status: fixed

- **Found by** a model that read the client's code.
- **Cause.** `checkpoint` compared whole names.
- **Fix.** Names that end in the same two labels count once.
- **Cost.** Two operators under a suffix such as `co.uk` count once too.
- **Tests.** `RenewalTest.NamesInOneDomainCountOnce`.
