# The page's searches gave wrong counts, and its links lost the reader's place

Status: fixed

- **Found by** a model that did users' work from the manual alone.
- **Cause.** Codes of three letters and whole addresses matched inside other words, so `EST` found "contested". Order and zoom were not in the address, and the address's fields were not checked.
- **Fix.** A whole code, name, address or term finds just that. The page says what its filters hide, and which part of a link it does not understand.
- **Test.** `web/test/finding.ts`, in `operator.page_test`.
