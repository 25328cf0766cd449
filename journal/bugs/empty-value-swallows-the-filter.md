# An option without its value swallowed the next, so `fetch` dropped its filter or proxy

Status: fixed

- **Found by** a model that tested the clients. `--from $UNSET --not-in DE` printed German relays and exited 0, and `--state= --proxy=...` went past the proxy.
- **Cause.** CLI11 takes the next word as a value whatever it is.
- **Fix.** No option of any command takes a value that begins with `--`.
- **Test.** `test_an_option_without_its_value_does_not_swallow_the_next` in `operator.options_test`.
