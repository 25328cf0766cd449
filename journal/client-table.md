# A small table for clients

## The problem

An hourly refresh was 83 KB: the verdict as a zstd patch on the last one, and a seal of 11 KB. Nearly every row changed, mostly in its
radius. At the default 5 Mbit/s a node could serve 7 a second, and two million clients ask 6,700 a second at the peak.

**The roofline.** A quorum's 171 signatures are 10.9 KB, or 5.5 KB half-aggregated, and the statement is 0.25 KB. What must change is
about 20 new relays (0.7 KB) and 200 to 500 statuses, mostly relays that go offline or return (0.6 KB with their places). So the floor
is about 7 KB with Ed25519 keys and a quorum, and 5 KB is out of reach.

## What changes in an hour

Three worlds of 9,000 relays, with 0.25% of the honest replaced in each epoch: `spread` 1, `calm` 2 and `mixed` 3, at epochs 38 to 40.
Ids are 40 hex digits. Each range is over the three. The scripts are `client-table/trials.patch`.

| Column | status | within_km | basis | countries | margin |
|---|---|---|---|---|---|
| Rows that change | 180-520 | 690-1,150 | 210-360 | 2,600-3,000 | 4,600-5,600 |

We had guessed that dropping the diagnostics would do. It leaves a patch of 24 to 30 KB, since each epoch draws new witnesses.

## What each step gains

KB of the delta, without the seal.

| | zstd patch on the rows | By columns | By columns, values numbered |
|---|---|---|---|
| The whole verdict (0.1.0) | 66 | | |
| No diagnostics | 24.5-29.6 | 12.6-16.0 | 10.5-12.7 |
| And steadied, as chosen | 14.5-16.8 | 7.3-9.2 | **6.0-7.4** |

So dropping diagnostics gains 39 KB by itself. From there steadying alone gains 11, and the encoding alone 15. Aggregation gains 5.4.

The real code, in `bench/http/refresh_size`, gives updates of 12.0 to 12.9 KB on average in epochs 13 to 30 of those worlds, and at worst 13.3, before
0.3 KB of HTTP. A fourth world with twice the churn gave 14.5, and 15.2. A network's first updates reach 16.6. Applying a delta costs a client 9 to 14 ms.

## Steadying, and what it costs

A steadied value may only be the more cautious one, so filters pass fewer relays. The shares are of verified relays in `spread` 1. These
rows were encoded by columns, without numbering.

| Policy | KB | One country only | `--not-in DE` | Margin 3 | Margin 5 | Proven to 250 km |
|---|---|---|---|---|---|---|
| None | 12.7 | 46% | 66% | 94% | 53% | 73% |
| **Margin and countries: the worst since a fresh start every 12 epochs** | 7.3 | 39 | 64 | 86 | 26 | 73 |
| Every 24 | 7.0 | 36 | 63 | 83 | 19 | 73 |
| Every 12, but afresh whenever it is far worse than this hour | 7.7 | 40 | 65 | 88 | 26 | 73 |
| That, and over 32 countries count as all | 7.2 | 40 | 65 | 88 | 26 | 73 |
| The worst of the last 12 to 24 epochs | 6.3 | 33 | 62 | 78 | 13 | 73 |
| All four columns, afresh every 12 | 7.2 | 39 | 64 | 87 | 26 | 57 |
| All four, the worst of the last 12 to 24 | 5.4 | 33 | 62 | 78 | 13 | 38 |

`within_km` and `basis` are not steadied. That would gain under 1 KB, and clients rank a country's relays by them: an honest relay held
down by one bad hour could lose to a liar with no history. The same holds weakly for `countries`, since a relay with only one counts as
proven to 250 km. It matters only in a country where no honest relay is proven that near by either route.

With no steadying at all a refresh would be 16.4 to 18.6 KB, and the log would carry nothing for it. We took the 12 epochs, since the line is
what limits a mirror, and a relay that passes a filter one hour and fails it the next makes clients change relays. The price is the
table above, and a margin and a list of countries for each relay in the state.

The table is not stored. It follows from an epoch's verdict and state, which are kept together.

## The seal

| | Bytes | A client's check |
|---|---|---|
| Plain | 11,300 | 7.9-10.6 ms |
| **Half-aggregated** | 5,900 | 4.8-6.6 ms |

The scheme is that of Chalkias, Garillot, Kondi and Nikolaenko (CT-RSA 2021). We could read its abstract and others' descriptions, not the
paper: each weight is a hash of all keys, messages and commitments and of its own place, at full length. It is 60 lines, since the beacon
has a weighted sum, and libdecaf maps Ed25519's points into its group. That shares the doublings, so the check is faster too.

Our rule for one signature has no factor of eight, and a weighted sum cannot keep such a rule: a part of small order vanishes for one
weight in eight. So the aggregate's equation has the factor. Every valid certificate passes, since its keys have prime order and its
equations hold exactly. One that passes proves the same of the parts of prime order, which is the scheme in that group. What more it
takes are signatures that the key's holder bent on purpose. Only clients check aggregates, so nodes cannot be split by one.

We meant to keep the plain seal as a fallback. There is no case for it to cover: aggregating needs no signer, and cannot fail. It is done
when a bundle is first rendered, off the path to the seal. Handovers and receipts keep the plain seal.

Not tried:

- **f+1 signatures for clients** would save 2.7 KB more, and one honest signer does prove a statement. But 86 leaked or colluding keys could
  then give clients any table in secret, where now it takes 171.
- **BLS** would make the seal 0.4 KB, with a second key for each relay and a pairing library in every client.

## Since then

[repeated-doubts.md](repeated-doubts.md) replaced the steadying, and [refresh-files.md](refresh-files.md) serves clients that miss an hour.
