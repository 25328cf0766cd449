# One mirror's stacked gzip keeps a core of Firefox busy

Status: open

- **Found by** a model, in Firefox ESR 153. The refresh passes the mirror over and succeeds, but the decoding goes on. Each refresh that asks it takes another core: twelve used 236 s of CPU in 80 s, and no end was seen.
- **Cause.** Firefox undoes codings that it did not ask for, so [the guard for Chromium](stacked-codings-stop-a-browser.md) does nothing. No abort reaches a decoder that has begun. Any site can do the same to it.
- **Tried.** Each figure is the browser's CPU in 6 s, some seconds afterwards.

  | Way | CPU | Why not |
  |---|---|---|
  | A worker that is terminated | 6.3 s | |
  | A sandboxed frame that is removed | 6.3 s | |
  | `fetch`, aborted at its headers, 20 times | 12 s | It is a race, which the page lost twice. |
  | The same in a worker, once | 6.1 s | |
  | `XMLHttpRequest`, aborted at its headers, some 70 times | 0.3 s | It follows every redirect, so a mirror could steer the browser to any host. That is a leak, and worse. It also needs each mirror to expose its headers. |

- **Test.** tests/packages/firefox_test.py is expected to fail.
