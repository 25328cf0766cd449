# The client in WebAssembly and Rust

**The problem.** JavaScript could read only `verdict.json`, which is unsigned. Rust needed about 40 shared libraries. The node's page showed one node's word.

**The design.** Both packages carry out the steps of `driftway_core.h`, and pass the same vectors as C. What they add is downloads, a file for the state, and the refusal to go around a proxy.

## The toolchain

| Option | Outcome |
|---|---|
| A second verifier in TypeScript | Not tried. It would write the table's coder, the aggregate seal, restarts and the choice twice. |
| Debian 12's Emscripten 3.1.6 | Not tried. Its libc++ is from before C++20's ranges. |
| Debian's clang 19 with wasi-libc | Not tried. It would need only `apt`, but WASI's C++ runtime is built without exceptions, and the core throws. |
| conda-forge's Emscripten 4.0.9 | Chosen. It is 2 GB. Its Binaryen is 117 where it expects 123, so any link above `-O1` fails. The code is compiled at `-O2`, and linked at `-O1`. |

libsodium, zstd and libdecaf come from `apt-get source`, so they have the patches of the libraries that the programs link. Emscripten's own JavaScript is not used: the module has five imports, and all are stubs.

## Size

| Build | WebAssembly, KB | Its module, gzipped |
|---|---:|---:|
| The client before it had a core, without the filter | 1,042 | 458, as bare WebAssembly |
| The core, as base64 | 960 | 528 |
| **The core, as base64 of gzip** | 960 | **378** |
| The same at `-Os` | | 340 |

In the first, opening a genesis built a whole `Network`. That linked the rules, and the 287 KB of towns whose hash a genesis pins. The map's borders stay, at 233 KB, since `not_in` asks them.
The WebAssembly is text in a module, so that no bundler needs a setting and no request is made for it.

Compiling every file of the folders below the client cost 276 s of CPU. The three units of `src/capi/static/sources.cmake` cost 53 s.

## Speed

`bench/client/wasm_time.mjs` in Node 20, on two cores of a busy Xeon virtual machine. Each time is a refresh and the saving of its state, in ms, without the line. The median is of 20, and *cold* is a process's first.

| Relays | Away for | Bytes | Cold | Median | Worst |
|---:|---|---:|---:|---:|---:|
| 100 | An hour, with a handover | 6,210 | 33 | 10 | 15 |
| 100 | New | 11,154 | | 17 | 22 |
| 9,000 | An hour, with a handover | 17,443 | 59 to 76 | 36 to 39 | 58 |
| 9,000 | New | 248,552 | | 72 to 81 | 130 |
| 9,000 | A month | 639,124 | | 582 | 705 |
| 30,000 | An hour, with a handover | 22,914 | 121 | 68 | 73 |
| 30,000 | New | 721,266 | | 127 | 164 |

The ranges are of three runs, in turn with `-Os`. That took 41 to 42 ms for an hour and 719 to 734 for a month, so 38 KB less would have cost a tenth to a quarter of the speed.
A process's first `open` takes 50 to 81 ms, to unpack and compile. At 9,000 relays a verdict's first choice takes 3.5 ms, and each later choice and pick 0.5 ms.

The crate, at 9,000 relays and with `curl` to a node on loopback, took a median of 26 ms for an hour, 43 ms when new, and 0.3 ms for a choice and a pick. A program with it links only the C and C++ runtimes.

## The way out

| Question | Options | Chosen, and why |
|---|---|---|
| Node's `fetch` ignores proxy variables | Depend on a proxy agent. Ignore them. Refuse. | Refuse, unless the caller gives a `fetch`. An agent knows some variables and no SOCKS, and would go around the rest. |
| Rust has no HTTP of its own | Only a closure. The static library's plain HTTP. Run `curl`. | A closure, and `curl` for those who have no client. The plain HTTP has no TLS or proxy, which renewal and Tor need, and would hold the client's lock through a refresh. |
| Where the state goes | A default file. Memory by default. The caller must say. | The caller must say, since a browser and a library have no natural file, and memory would allow a rollback without a word. |

## The page

| Question | Options | Chosen, and why |
|---|---|---|
| What is trusted | A checkpoint from the node. The network's id. | The id, which links already pin. A checkpoint from the same server would let it make up a committee under the true id. |
| What is drawn | The sealed table itself. The node's JSON, compared with it afterwards. | The JSON. The page is drawn at once, and has one way of drawing with or without the checker. The outcome is kept by the identity of the object that was drawn. |
| Who builds it | Everybody. Whoever has micromamba. Whoever asks. | Whoever asks, by `CHECKER=ON`. A volunteer's `make` and the Debian package would otherwise fetch 2 GB from outside Debian. Their pages say "Not checked". |

A first visit downloads the genesis and every handover. In Chromium, with 9,000 relays and a month of handovers (582 KB), the page was drawn after 0.5 s and checked after 1.6 s. So each year of a network's age should add about 7 MB and 11 s.
The browser keeps the last committee, and a second visit was checked after 0.4 s. An earlier term starts from the genesis again.

The first draft gave up at any 404. But on the way across a restart the core asks for a file that only static mirrors have, so no later epoch could be checked. A missing file now goes to the core.
