# One mirror's answer ended a Node app, or left a core spinning in Node and under the crate

Status: fixed

- **Found by** a model. Six codings raised an error that no `try` could catch. Four layers of gzip kept a core busy long after the refresh, and the crate's `curl` outlived the program.
- **Cause.** Both left decoding to a library that runs every decoder that is named, as in [stacked-gzip-hangs-client](stacked-gzip-hangs-client.md). The crate ended `curl` only at its next byte.
- **Fix.** In Node, any coding but one gzip is [taken out of the headers](../one-client.md) before `fetch` reads them. The crate asks for no coding and refuses any, and kills `curl` when its download is dropped or the program ends.
- **Test.** The hostile mirrors of the table in `tests/packages/interfaces_test.py`, and one test in each package's `transport` tests.
