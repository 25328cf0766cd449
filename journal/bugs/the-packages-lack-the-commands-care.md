# The packages lacked some of the command's care with disks, slow lines and browsers

Status: fixed

- **Found by** a model. It read them beside the specifications. A power cut could bring back an older state. A slow line got no more time, and the crate took three times as long on one. A browser may refuse to send a mirror's password.
- **Cause.** Neither package synced the state's folder. The 15 more minutes were outside the core, and the crate never passed on a download's size. In CORS a star does not cover `Authorization`, and the manual's static mirror showed scripts no `Retry-After` or `Content-Encoding`.
- **Fix.** Each is now done. The crate also [passes Tor's `SafeSocks`](safesocks-fails-every-mirror.md).
- **Test.** `StepsTest.GivesASlowLineMoreTimeAfterARefreshHasRunOutOfIt`, `curl_states_the_size_and_ends_once_its_download_is_dropped`, and the routes' test of preflights. No test cuts the power.
