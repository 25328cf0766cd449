# Behind the manual's nginx recipe, clients never asked for the held verdict

Status: fixed

- **Found by** a model that tested the clients. `fetch` failed on an expired verdict while the node held a valid one.
- **Cause.** The recipe told nginx to answer with its stale copy when the node says 503, which hid that the node had not caught up.
- **Fix.** The recipe passes a 503 on. It still serves its copy while the node is down.
- **Cost.** Mirrors must edit one line. While their node restarts, its clients go to another.
- **Tests.** `operator.proxy_test` runs the manual's recipe before a node that turns to 503, and failed with the old one.
