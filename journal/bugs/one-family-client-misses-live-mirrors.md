# A client with one address family fails though every mirror is up

Status: fixed

- **Found by** a model that tested the clients. 14 of 200 runs with four dual-stack mirrors.
- **Cause.** One address of each mirror was drawn, and the other never asked.
- **Fix.** The second addresses follow the first ones.
- **Tests.** `Mirrors.AreAskedAtBothTheirAddresses`. That fails on b1e7676, and the script that found it now passes.
