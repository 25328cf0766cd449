# One client for every platform

**Problem.** The C library needed Linux and 39 shared libraries, so no browser, phone or Rust program could check a verdict. A build of 31 days ago could not start.
One machine in Reykjavik answered for 24 of Iceland's 30 offered relays. And after a lost committee, every client needed a new checkpoint.

## Taking the waiting out

The checks were already pure. But hedging, the search for the current verdict and renewal all blocked in `Transport::wait`.

| Option | Outcome |
|---|---|
| Export only the checks, and let each package fetch | No. Hedging, back-off in a stall and the `held` files would be written four times, and a crowd of simpler clients would fill the mirrors ([crowds](crowds.md)). |
| C++20 coroutines, so that the code stays as it reads | Tried first, with [a small test](client-core/coroutine.cc). With `-O0 -fwasm-exceptions`, Emscripten 4.0.9 made a module that V8 refuses: "rethrow not targeting catch". The optimised builds failed earlier, on an old Binaryen, so they showed nothing. |
| Asyncify, or a thread | Not tried. The first serves only WebAssembly, and a page has no second. |
| Run the whole refresh again over the replies so far | No. Hedging reads the clock, so that would have to be replayed too. |
| **Hedging as a state machine, and errands in a queue** | Taken. Its loop had one wait, so it split into `next` and `resume`, and its tests passed as they were. An errand was already run again after each download. |

`Errands::finish` is the blocking loop, of one line. `SteppedTransport` hands the same downloads to a caller. The bounds on a slow server moved to `http/client/bounds.h`, so libcurl's transport and this one share them.

The split cost no time. These are medians of 15 runs in ms, taking turns with 0.4.0, for an hourly refresh (`bench/client/interface_time.py`):

| Relays | The command | 0.4.0 | C, shared | 0.4.0 | C, static |
|---|---|---|---|---|---|
| 1,000 | 25 | 25 | 21 | 22 | 14 |
| 9,000 | 45 | 44 | 38 | 39 | 32 |
| 30,000 | 98 | 96 | 78 | 86 | 74 |

It did cost lines: `src/client` went from 4,670 to about 5,600, with the four features below, and `src/capi` from 740 to 1,400.

## The static library

- **It needs libdecaf** beside libsodium and zstd. libsodium has no sum of many points, which the aggregate seal is checked by.
- **Three things drew in the node.** Opening a genesis built every rule, and checked the map's digest, which needs 287 KB of places. And an inline variable in `log/rules.h` gave each file that included it an initializer that named the rules.
- **It is one object,** from `ld -r --gc-sections`, in which only `driftway_*` is global. An archive of archives would clash with a program's own libsodium.
- **It has plain HTTP,** through Beast. Without that, the shortest example is a download loop. Debian's static libcurl needs all its own libraries. The network's mirrors are addresses and their files are sealed, so neither a resolver nor TLS is needed. It sends nothing if a proxy variable is set.

## Weights

Mirrors were already drawn by max-min fair shares of address blocks, so relays use the same function. It had a map keyed by byte strings, and broke ties by pointer, which could differ between platforms in the last bit. It now sorts integers, and skips the blocks that have one member.
A choice of 7,378 relays went from 0.10 to 0.25 ms with weights.

One over the size of the larger block is simpler. But a liar could then dilute a neighbour for free, by naming its IPv6 block from many relays that are crowded anyway.

## Renewal

| Option | Outcome |
|---|---|
| Pins as settings of each library | No. In the checkpoint's file they need no API in any language, and the app ships one file. |
| Every pinned host must answer, as for `checkpoint` | No. One dead host in two years would strand the app. Over half must, and any that shows another signed history stops it. |
| Also ask the old file's mirrors, as `checkpoint` does | No. That guards against hosts chosen after the leak. Most of those mirrors are dead after two years, and whoever has old keys and one of them could block every old build. |
| Take the hosts' word without the handovers | No. A fault at the hosts would then be enough, with no old keys. |
| Follow all handovers at each host | Built first: 42 MB and 20.0 s of CPU for two years and three hosts. |
| **Follow them at one, and let the others go on from near its end** | Taken: 14 MB and 6.7 s. A committee that a host reaches by its own handover is its own word, wherever it began. One that cannot go on is asked from the start, so a forger who is asked first is still exposed. |
| Download the handovers before knowing who answers | Built first. With one host of three left, a follower would fetch 14 MB every few minutes for ever. It now asks each for its statement first. |
| **A checkpoint that the vendor signs** | Taken too: 8 KB. It needs a weekly job. |

A forged file could pair the true committee with a forger's pins. So a renewed state claims no descent from the old committee, and the default state's name covers the pins.

## Restarts

- The base must be sealed by the client's own committee, or by the one before if the client holds only its term's first epoch, which may be an orphan. Trusting every remembered committee would let any leaked quorum seal an electorate of its own.
- A client with no state has no committee before. So `checkpoint` names the earlier one while a term has only one verdict.
- The first version asked for just the proof that it needed. A mirror could list a made-up restart for each term, and learn the day of the client's last visit. Now all clients that are stuck download those of the last 32 terms of the line. Only the last three were taken at first, which [stranded clients](bugs/a-fourth-restart-strands-clients.md).
- The table's ledger needed no change. It begins anew after any missing epoch, so clients take the whole table, which also serves those that hold an orphan's.

## An expired verdict

The allowance belongs to the client, and not to one choice, since a new client in a stall must be able to download such a verdict. It is never saved, so a run that shares the state still fails closed.
