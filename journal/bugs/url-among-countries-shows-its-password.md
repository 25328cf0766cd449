# A URL after `--country` showed its password

Status: fixed

- **Found by** a model that tried to break the mends as a user.
- **Cause.** Without `--from` before it, a URL is one more country. The error reached the hook unmasked, and the log too if the URL was long enough to be cut short.
- **Fix.** A filter refuses any value with a colon, without quoting it.
- **Test.** `faults.choice.a_url_among_the_countries_gives_no_password_to_the_log_or_the_hook`.
