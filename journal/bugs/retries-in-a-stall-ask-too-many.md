# In a large network's stall, each retry took about eight requests

Status: fixed

- **Found by** a model that checked clients' records, by reading.
- **Cause.** Such nodes refuse `latest`, and a client asked four more of them before it asked any for `held`. Only an answer counts toward the two that end a retry.
- **Fix.** A client that is retrying asks such a mirror for `held` at once.
- **Cost.** That is four requests, where a stall with `latest` takes two. `client_crowd stall` plays only the latter.
- **Tests.** `RefreshTest.AfterOneWholeRoundOfAStallItAsksTwoMirrorsForTheirStatements`.
