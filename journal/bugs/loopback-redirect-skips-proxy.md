# A redirect from a loopback source goes around the environment's proxy

Status: fixed

- **Found by** a model that compared the code with its libraries' documented behaviour. `fetch` connected directly to the host that a local tunnel named.
- **Cause.** libcurl kept loopback's exemption for every hop.
- **Fix.** A source that is reached by that exemption may not redirect. The C header, which named no exemption, now agrees with the manual.
- **Cost.** Such a redirect is reported, and the user gives the new address.
- **Tests.** `a_redirect_from_loopback_does_not_go_around_the_proxy` in `tests/faults/bad_mirrors_test.py`. It fails on b1e7676, and the script that found it now passes.
