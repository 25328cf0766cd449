# The only age on the page could be another verdict's

Status: fixed

- **Found by** a model that used the page as a new user would.
- **Cause.** Only the header had an age, of the node's newest verdict. Nothing noticed a new network, an incomplete epoch read "0 of 0 verified", and a bad link was retried for ever.
- **Fix.** Whatever is shown has its own close, an overview that lags says so, and a change of network clears the page. The tests change the node's answers to stand for a relaunch, a dropped epoch and rationing.
- **Test.** In `operator.page_test`, in Chromium: "what is shown is dated, and dropped with its network", and "the public page works, and says that an epoch has been dropped".
