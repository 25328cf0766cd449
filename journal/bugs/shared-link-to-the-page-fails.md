# A link to the page failed once a site had added to it

Status: fixed

- **Found by** a model that tried to break the mends as a user.
- **Cause.** Every route had begun to refuse unknown queries, the page too. Sites and mailers add `?fbclid=` or `?utm_source=` to links, and the reader got an error in JSON.
- **Fix.** `/` ignores its query. The page keeps its own state after `#`.
- **Test.** `RoutesTest.ThePageOpensFromALinkWithATrackersQuery`.
