# Probes that were not trusted got a true claim rejected

Status: fixed

- **Found by** a model, by reading, and then shown on `judge --trusted`. Many probes that were not in the list got a block page's address for a name. The true address then passed for the rare one, so only the pings of four trusted probes to that page were left, and they accused.
- **Cause.** Every probe in the results counted toward a name's usual address.
- **Fix.** Only those count whose pings do: the trusted, or without that option the roster's hosts.
- **Test.** `test_probes_that_are_not_trusted_do_not_say_which_address_is_a_names` in `Study.Atlas`.
