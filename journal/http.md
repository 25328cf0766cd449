# Serving verdicts

## The problem

Two million clients need about 560 downloads a second in all, aimed at a few volunteers just after each close. The aim
was 2,000 a second from one core, or half of what nginx does, without spoiling the probes of the same process.

## Copying, or sendfile

The first server kept each rendering as one shared string and wrote it to each socket. Against nginx on a 429 KB verdict
it reached 0.33 of the rate, at 341 µs of CPU a request against 107. We guessed that the difference was the kernel's copy,
which nginx avoids with sendfile. So the second keeps renderings from 64 KiB in a memfd and uses sendfile too. The first
is `journal/http/copying.patch`, against the commit "Send large responses with sendfile".

`bench/http/against_nginx.py`, the two builds alternately, each figure a median of three. The machine was heavily loaded
(80 to 110 on 32 cores), so rates swing, and the CPU for each request is the steadier figure.

| | Copying: a second | CPU, µs | sendfile: a second | CPU, µs |
|---|---|---|---|---|
| Verdict, 846 KB | 1,831 and 2,654 | 468 and 309 | 3,039 and 4,137 | 220 and 196 |
| Bundle, 147 KB | 8,814 and 7,269 | 101 and 84 | 13,359 and 20,545 | 42 and 40 |
| Block, 2.8 MB | 622 and 718 | 1,511 and 1,179 | 732 and 1,092 | 425 and 451 |

Copying missed 2,000 in one run. sendfile halves the CPU for about 60 lines, so it stays. It cannot take MSG_NOSIGNAL, so
the server's thread blocks SIGPIPE. The 64 KiB threshold is a guess that we did not tune.

The routes that are not cached (an epoch's summary, status, a receipt) reach 0.2 to 0.4 of nginx serving a fixed file.
They read and check several stored values for each request. At 6,000 a second or more, we left them.

## Old epochs

Rendering an epoch as GeoJSON takes 60 ms, so one client walking through a year of epochs could take the whole thread. A
cache alone does not help, since every such request misses. A limit on requests would need a price for each route, so we
ration measured time instead: misses on old epochs get a fifth of the thread, and then 429.

The first version had one cache, and exempted every epoch from the last complete one on. On reading it again we found two
holes: a run of incomplete epochs was unrationed, and old epochs could push out the latest, which was then rendered again
at no charge. Now the latest epoch has a cache of its own. A rendering that a slow client still holds counts against the
16 MiB too, or a thousand such clients could pin gigabytes. The price is that they can deny old epochs to others.

## Probes under load

A lab run of 1,000 relays on three nodes, with 40 s epochs. In epochs 2 and 4, wrk took 15,000 to 23,000 verdicts a
second (about 1.1 GB/s) from every node.

| Reported minimum less injected delay, ms | Epoch 1 | 2, loaded | 3 | 4, loaded |
|---|---|---|---|---|
| Median | 0.28 | 0.24 | 0.34 | 0.26 |
| 99th percentile | 0.90 | 0.84 | 1.10 | 0.78 |

So HTTP on its own thread costs the probes nothing that we can see. This was loopback: on a volunteer's uplink, downloads
would queue in front of probes, and the node does not limit its rate of sending.

## Smaller choices

- Routes are a function from request to response, and only Beast's parser is used. The tests and the fuzzer need no socket.
- The client is libcurl. Mirrors need HTTPS and proxies, and a second Beast file would slow every build.
- An export has no route or checking code of its own. A remote node is one more `Archive`, and an export is the least of
  an archive that `recompute` accepts.
- Peer links first bounded only the connections that were open at once. A stranger who connected and left in a loop could
  still queue events faster than the node took them, so a closed link now counts for another second.

## Timeouts, names and caches

**The timeout** bounded a whole transfer at 20 s, and a crowded node gives each client 16 KB/s, so a 351 KB bundle never
arrived. curl's low-speed option was the first idea, but at 1 KB/s it lets a mirror drip 64 MB for 18 hours. A download now
fails when no byte comes for the timeout, when it is that far behind a line of 2 KB/s, or after 15 minutes.

**`Host`** must be `localhost` or an IP address on the local listener. Demanding the listener's own address and port would
have broken `ssh -L` to another port. The public listener serves nothing private, and is reached by names.

**Numbered URLs** were `immutable` for a year, though a relaunch counts from 0. A network's id in the URL would allow that
again, but the old URLs would have had to stay, and nothing needs the year: clients ask for `latest`, and an auditor asks
once. So they are cached as `latest` is, which deleted code. It costs a mirror one 304 a file in 30 s.

## Remote clients

The figures above are from loopback, which is not paced. `bench/http/remote_refresh.py` puts a default node behind a veth pair, and its
clients come at random times, each on a new connection. A node that is woken some dozens of times a second runs cold, so everything
costs several times what it does under `wrk`. The machine had a load of 100 to 330 on 32 cores, and the versions ran side by side.

The floor is `http/floor.patch`: accept, read, write and close, for one client at a time. It takes 96 to 148 µs there.

| | µs for each refresh, runs at 5 to 50 a second | With 148 offered a second |
|---|---|---|
| 0.1.0: 78 KB, in 21 writes with a timer each | 2,101 to 2,323 | 7.5 served, 91% refused, 12.8 s at 99% |
| 11 KB, in one write with its head, and no timer on an idle line | 261 to 355 | 55 served, 62% refused, 0.31 s |
| **And `TCP_DEFER_ACCEPT`, and one timer for a connection's deadlines** | 215 to 327 | The same |
| And sleeping through each turn, to handle what came in one go (`http/napping.patch`) | 257 to 295 | The same, with a third less CPU |

The old server took about 100 µs a write, so by estimate the small update alone gives 500 µs, and the one write the rest. The last
step kept gains about a tenth, which is near the noise. Sleeping gained only under overload, so it went. We missed 200 µs. The profile is flat: 63% kernel,
of which switching tasks is 18 points, and nothing in the program over 2%. It is cold code in Asio, Beast and the routes. What is left to try is a
path of its own for `update`, with the response's bytes ready. At the 50 refreshes a second that the line allows, all of it is 1.5% of a core.

**Turns** went from 4 KiB to 25 ms of the rate. Each probe is sent at its own random time, so its chance of meeting a piece is the share
of the time that the line is busy, whatever the pieces' size. With 60 clients on a line of 10 Mbit/s, one run each, that node's excess was
0.34 ms at the median and 2.1 ms at 99%, against 0.24 and 1.1 with none, and 98.0% were verified in both. With 4 KiB turns, on the
older probes, downloads had added 0.13 and 0.5 ms.

`http_mbit` and the bounds on connections stay. At 13 KB the default carries 46 refreshes a second, so the peak of 6,700 needs about
200 mirrors, and 450 in the hour after a handover. At most about 15 clients wait at once, far below 1,024.

## Remote clients, against the release

The release 5063d5a and 1ae3ac8 took turns at `remote_refresh.py --epoch 50 --seconds 8` on 32 cores, with one other core in use. Both logs
ended at epoch 50, for which we changed the constant in the release's `month_log`. Nothing was refused.

| | Bytes | CPU for each, µs | Wait at 99%, ms |
|---|---|---|---|
| The release, 5 a second | 78,822 | 2,097, 2,170, 2,128 | 747, 370, 1,394 |
| Now, 5 a second | 10,900 | 251, 301, 289 | 15, 10, 3 |
| Now, 30 a second | 10,900 | 232, 192, 335 | 57, 45, 100 |

Five of the six miss the target of 200 µs, so the busy machine was not the reason for the earlier misses. The samples are small, about 40 and 240 refreshes.

## Fewer cold pages for a refresh

A trace showed 17 system calls for a refresh, and a profile 38% in our process, led by `malloc` and by maps. All versions then ran side by side,
three times, on 32 cores that did nothing else: `remote_refresh.py --epoch 50 --rates 8 30 --seconds 6`. Each row adds to the one above,
except that the two losers each add to the chosen one. The samples are small, 48 and 180 refreshes.

| µs for each refresh | 30 a second | 8 a second, as at the peak | The server's thread alone, at 8 |
|---|---|---|---|
| Before | 259, 203, 227 | 289, 314, 276 | 242, 263, 227 |
| Headers kept as they are sent, `Cache-Control` cached with them, and the clients' routes tried first | 205, 185, 178 | 231, 227, 214 | 180, 196, 164 |
| **And epoll in place of Asio: 9 system calls** | 182, 144, 188 | 228, 183, 225 | 179, 155, 172 |
| Lost: sleeping until the next booked turn | 199, 144, 185 | 219, 222, 221 | 189, 174, 175 |
| Lost: closing at once, so that the client's close wakes nobody | 187, 166, 185 | 232, 202, 245 | 186, 165, 180 |
| The floor | 123, 106, 113 | 126, 121, 122 | 126, 121, 122 |

We had guessed that system calls and wake-ups were the cost. The small change gains 40 to 70 µs, and the new loop only 12 to 18, which is inside the
spread between runs, though it was ahead in five of six pairs. It stays because it takes 30 a second under 200 µs in every run. At 8 a second we still miss that
in two of three, where the other threads' idle work blurs the figure by 30 to 50 µs. The losers are `http/fewer-wakes.patch`. Closing at once would
also cost a client that needs a second file a round trip. On a busy machine everything is dearer: the floor took 165 to 383 µs, and the server 246 to 428.

Testing the reading of requests apart from sockets found a hole: Beast applies its limit on headers to each piece that it is given, so short lines in
small packets passed it. `RequestReader` counts them itself.

## The first explanation

It judged its epoch again on the listener's thread, for 0.4 s at 9,000 relays. Now another thread does, and the server asks the route
again every 20 ms. A callback would need a response that outlives its call in every route's type, for one route's sake. Making it
ahead of time would cost every node a second judging each epoch.

That was the worst gap in `bench/node/commands.sh`, at 200 and 9,000 relays. No other route's first request takes over 75 ms. The slow commands
are `export` and `recompute` (0.8 to 3 s) and `fetch` from a month-old checkpoint (0.3 s), which check signatures and proofs.
