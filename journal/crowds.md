# What twenty million clients wasted

## The problem

Twenty million clients on 1,000 mirrors are 20,000 for each. Real clients cannot show that on one machine, since each takes over 100 ms of CPU at 30,000 relays, and after a stall all of them wait at once.
So `bench/client/crowd.cc` runs the real client, routes and shared line in virtual time, on a small log whose files take as long to send as the large ones.

## At the peak

Seed 1, with guessed sizes that were an eighth too large. *Useful* is the share of the bytes sent that gave some client its table. Each row adds to the one above, but for the last.

| | Useful | Wait at 99% |
|---|---|---|
| Refresh files, with the hedging of 0.3.0 | 87.4% | 97 s |
| No second copy of a download that is on course to end soon | 91.7% | 42 s |
| The first hedge after 0.8 s in place of 0.4, which was less than a far client's hourly file takes | 95.4% | 28 s |
| **Three sizes of file, each with its own patience** | 96.2% | 29 s |
| The same, without the rule for downloads on course | 89.5% | 45 s |

We feared that waiting for a download would help a liar who sends junk that always seems about to end. It does the opposite, since honest downloads are no longer dropped in the liar's favour.
With 15% such mirrors the wait at 99% was 50 s with the rule, and 168 s without.

Mirrors with only the files of 0.3.0 collapse: 28% of what they sent in the ten minutes was useful (seven mirrors, measured sizes).

## In a stall

A client asks all of its 48 mirrors before it believes that there is no newer verdict, and once its own has expired it does so every three minutes.
By arithmetic that is 5,300 requests a second at each mirror, and each used to be for a whole update. The simulation of it did not finish in the eight minutes that we gave it, even with the first mend below.

1. After two useless answers, a client asks for the statement first. That is 0.7 KB in place of 18 or more. It also gives the true number of epochs missed, so the rush takes a smaller step than the clock suggests.
2. After one whole round has failed, each retry stops at the second mirror that answers. Colluders can then delay a verdict by a retry, with a chance of 2% at their 15%. They cannot hide it, since the draw is new each time.

With both, a mirror gets 220 requests a second in the stall, and uses 31% of its limit. The rush then takes 56 minutes, where its bytes need 51.
Longer pauses between retries would lower the first figure, but leave the lines idle at the end of the rush. That was not run.

A `fetch` that is run once does not know that it is retrying, so each such run in a stall asks all 48 for their statements.

## Refusals

At ten times a mirror's capacity nine refusals go with each answer. The 503 of 97 bytes has to stay for older clients, but only new ones ask for refresh files, so those are refused with a bare 429 of 17 bytes.
On a fake clock, that raises the useful share for files of 3.5 KB from 74.4% to 95.6%.

On real sockets, with hourly files of 10 to 11 KB:

| | Of HTTP's bytes | Of the packets' bytes |
|---|---|---|
| 0.3.0, twice. In two more runs its node was not listening, probably because the machine was starved. | 79.4% | 63.2% |
| The bare 429, in one packet with the end of the connection | 98.7% | 76.6% |
| **And no packet that only acknowledges the request** | 98.7% | 79.7% |

What is left is TCP's handshake and headers. Closing without any answer would reach 100% in the first column and gain about a point in the second, and clients would no longer know to slow down.

Clients waste more than refusals do when the load comes all at once. In the first minute of ten times the capacity, 86.6% of the bytes had completed a refresh. The rest includes large downloads that were still under way.
