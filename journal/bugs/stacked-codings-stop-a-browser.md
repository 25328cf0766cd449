# One mirror stopped all of a browser's requests

Status: fixed

- **Found by** [the one table of cases](../one-client.md), when a model gave it a real browser.
- **What happened.** A mirror answered with four layers of gzip. Chromium then served no other request, not even the page's own, for the two minutes that were tried. So the honest mirror's answer never came.
- **Cause.** A browser undoes every coding that an answer names, and a page may not set `Accept-Encoding`. [The mend for Node](stacked-codings-harm-node-and-rust.md) cannot work there.
- **Fix.** In a browser each request asks for the range `bytes=0-`, which is the whole file and needs no preflight. For a range a browser asks for no coding, and Chromium refuses a coding that it did not ask for.
- **Cost.** A browser takes no gzip, but tables are packed already. A mirror that zips unasked is passed over. [Firefox undoes the codings all the same](firefox-undoes-stacked-gzip.md).
- **Test.** The cases `stacked gzip` and `a mirror that serves ranges` in tests/packages/interfaces_test.py.
