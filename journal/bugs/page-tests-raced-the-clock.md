# Two tests of the page failed by chance

Status: fixed

- **Found by** a model, in a run of the whole suite on a busy machine.
- **Cause.** Each found elements in one call to the browser, and measured them in the next. The page draws its clock anew at each tick, so an element could be gone by then.
- **Fix.** Each finds and measures in one call. No expectation changed.
- **Tests.** "all text has a contrast of 4.5" and "the warning of a stall stays in sight", in `operator.page_test`.
