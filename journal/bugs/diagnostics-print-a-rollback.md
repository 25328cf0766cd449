# A slow `fetch --diagnostics` printed an older verdict than another run had shown

Status: fixed

- **Found by** a model that tested the clients.
- **Cause.** It looked at the other runs' state before its longest download, and not after.
- **Fix.** It looks again, and downloads the later verdict's diagnostics if there is one.
- **Cost.** One more save of the state.
- **Tests.** `faults.client_files.slow_diagnostics_do_not_go_back_on_a_later_run` fails without the fix.
