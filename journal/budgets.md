# A budget for whatever a stranger sends

## The problem

Each decoder had to remember a bound of its own, and three had forgotten. The shared rule allowed 48 bytes of memory for each byte of input, and gzip made the input a thousand times what was sent. So 130 KB from a mirror cost a client 1.7 GB, and 48 KB from a directory's server ended every node.

## The options

| Option | Outcome |
|---|---|
| Bound each count as it is read | It is what was forgotten three times. |
| Make the budget an argument of every `decode` | About 200 calls would change, and nearly all read the node's own store or have a fixed size. Each would repeat the same number, and one that says "any" would be copied to a stranger's bytes. |
| A smaller ratio | An honest verdict needs 4 bytes for each, so 60 MiB of junk would still take 240 MB. The ratio also decides which parts of a block are valid. |
| **A fixed amount above the input's own size** | Chosen. `Reader` always has one: 32 MiB, or what the type declares, or less if the caller says so. |

With that, bytes are at most copied, so a bound on the download bounds the decoding. Whoever forgets gets a refusal, and not a hole.
The old ratio still applies to short inputs, and no valid part of a block comes near 32 MiB, so the same blocks are valid. `Budget.AdmitsTheLargestState` and its neighbour show that 250,000 relays fit.

The other formats get the same treatment where they are read. CSV has a bound on each row, JSON has one builder that counts, and a transfer cannot be prepared without a size. [The manual](../docs/formats.md#limits) lists the numbers.

## The result

Peak memory and processor time for the junk of `tests/faults/budgets_test.py`, in one run each. Release 0.5.0 was held to 1 GB, and ran out where there is a star.

| Junk | 0.5.0 | Now |
|---|---|---|
| A restart's proof of 59 MiB | 785 MB | 140 MB |
| An index of restarts, for `export` | 804 MB* | 23 MB |
| A state, for `export` | 673 MB | 282 MB |
| JSON of `[` or `{},` | 1,030 MB* | 283 MB at most |
| Requests of 60 MiB of commas | 602 MB* | 78 MB |
| Requests of 30 million short rows | 864 MB, 53 s | 78 MB, 0.1 s |
| A consensus of 30 million routers | 995 MB, 17 s | 104 MB, 0.9 s |
| An Onionoo document of 50 million relays | 1,033 MB, 15 s | 248 MB, 1.0 s |

A span delta of 34 KB took 2.8 s to decode, and is now refused after 0.9 s. An honest whole table of 250,000 random rows takes 0.8 to 1.2 s, so the bound cannot be much lower. CSV is read as fast as before, at about 100 ns a row.

## What is left

- **A directory's rows cannot be checked before all have come,** since the signed line has their hash and not their size. Hashing them as they stream would not help either, because blank lines are not signed, and a server can add any number. So the size is bounded by the edition in use. That holds only while it is fresh, or a network that had really grown would be shut out for good.
- **A client's downloads are bounded by the largest network, and not by its own.** No statement has a table's size, and a roster may grow without bound while a client is away. The worst file is copied three times on its way to the decoder, and takes about 280 MB. A refresh's files [have one budget](bugs/a-mirrors-files-add-up.md) together.
