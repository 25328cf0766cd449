# A space in a query is read as a plus sign

Status: fixed

- **Found by** a model. HTTP libraries send a space as `+`. So a question about `ams 2` got "not enrolled", one about `fra 1` got the finding of `fra+1`, and a time with a space was refused.
- **Cause.** Values were unescaped as paths are.
- **Mended.** In a query, `+` is a space. A time's offset may still be typed with it.
- **Cost.** A plus sign in an id must be sent as `%2B`, as the commands and the page always did.
- **Test.** `faults.defaults.a_plus_sign_in_a_query_is_a_space_and_may_begin_an_offset`.
