# A program with its own download function got no verdict from mirrors that restarted in a stall

Status: fixed

- **Found by** a model that tested the clients. The library's own HTTP got it from the same mirror.
- **Cause.** A client asked for `held` only where a refusal had the node's own words. A download function passes on no cause, and a proxy may put its own page in a 503.
- **Fix.** A source whose reason was lost in either way is asked for `held` too.
- **Cost.** When no source has the current verdict, a download function is called once more for each source that failed, dead ones too.
- **Tests.** `CInterface.GetsWhatAMirrorHoldsThoughTheCallersTransportGivesNoCause` and `faults.client_files.a_held_verdict_is_found_behind_a_proxy_with_its_own_error_page`. Both fail without the fix.
