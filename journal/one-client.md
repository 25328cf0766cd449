# The packages keep only the I/O

**Problem.** The JavaScript and Rust packages downloaded, waited and stored by rules of their own. So bugs that were fixed in the command came back: [stacked gzip](bugs/stacked-codings-harm-node-and-rust.md), [a new launch](bugs/a-new-launch-locks-javascript-and-rust-out.md) and [a clock that is set back](bugs/a-mended-clock-stops-a-javascript-follower.md).

## The design

| Decision | The core's function | It shares its code with |
|---|---|---|
| When to refresh | `driftway_sleep_before_refresh` | `Follower` |
| Where a network's state is | `driftway_state_suffix`, `driftway_is_foreign_state` | `ClientFiles` |
| Whether a request may go directly | `driftway_check_direct` | `Egress`, and the static library's HTTP |
| Whether to follow a redirect | `driftway_redirect` | None: the command sets libcurl to the same rule |
| More time on a slow line | Within `driftway_step` | `Session` |

`tests/packages/interfaces_test.py` runs one table of cases against the command, both C libraries, Python, Node, Chromium and Rust. It has hostile mirrors, proxy variables, clocks that jump, suspends, rollbacks, shared and damaged states, and a new launch. `restarted_test.py` takes the same programs across a real restart.
Each case is a few short runs, on a clock that the test sets. So it does not have a follower that runs on through a jump, which each package tests by itself, nor two tabs that share a state. Of its later cases only one failed: [a browser's codings](bugs/stacked-codings-stop-a-browser.md).

## Codings in Node

Node's `fetch` has no way to refuse a coding. Only the last of these was built.

| Option | Why, or why not |
|---|---|
| Not aborting a request that `fetch` has rejected | The mirror can raise the same error by a reset, and gzip still spins. |
| Downloading with `node:http` | It would go around an app's global dispatcher, which may be its proxy. An app that gives its own `fetch` for Tor would keep both faults. |
| A dispatcher of the package's own | An app's `fetch` replaces it, and its interface changes between releases. |
| Renaming the header on undici's diagnostics channel | It serves every copy of undici, with any dispatcher. It rests on undici reading the same array that it has shown, so the package's tests would fail on a Node that does not. Only Node 20 was tried. |

## A state for each network

One file for all networks would have needed nothing of the packages, and nothing of an app's own store. But it is a new format, which the command and earlier releases could not share.
