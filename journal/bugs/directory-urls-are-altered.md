# A directory's URL was not used as given

Status: fixed

- **Found by** a model that tested the maintainers' tools.
- **How it showed.** A URL that ended in `/` was not found. With a query, each edition was downloaded twice. A server that refuses ranges gave only a first edition.
- **Cause.** The last slash was always dropped, `.patch` went after the query, and 416 counted as a failure.
- **Fix.** The slash stays, `.patch` goes on the path, and after a 416 the whole file is asked for. The service also has 20 minutes to start, since by reading a slow first download would pass the default 90 s. That was not run under systemd.
- **Tests.** `faults.directory_feed.a_url_is_used_as_given_on_a_server_that_refuses_ranges`.
