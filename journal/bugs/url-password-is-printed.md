# A password in a URL was printed

Status: fixed

- **Found by** a model that tried other projects' reported bugs on this one. `fetch --from` and `checkpoint --node` quoted a source that was down, with its password, and so did `status`, `explain`, `doctor`, `export` and the library.
- **Fix.** An address that a user gives is a `Url`, which formats without its user part. Only a request asks for the whole. A URL in the wrong place on the command line, as after a mistyped option, is masked too.
- **Tests.** `shows_no_password` in `operator.fetch_test` fails on 12eaaee. `Url.ShowsNothingOfItsUserPartHoweverThatIsWritten` has the malformed ones.
