# The packages could not renew a checkpoint that `fetch` renewed

Status: fixed

- **Found by** a model. The pinned URL had come to redirect to https. In Node, [an onion among the pinned hosts](the-libraries-disagree-on-proxy-variables.md) did the same.
- **Cause.** The core's steps had no way to follow a redirect.
- **Fix.** `driftway_redirect` decides as the command does: only from a URL, only to https, and three times at most. Each new request is checked against the proxy variables again.
- **Cost.** A browser hides a redirect's target from a script, so there none is followed. The static library has no TLS.
- **Test.** `StepsTest.FollowsOnlyAUrlsRedirectAndOnlyToHttps`, and each package's `transport` tests.
