# Feeding the directory

## The problem

A model that tried a maintainer's work found that Tor's lists were refused, that nothing collected the audit keys, and that every node's copy was kept fresh by hand.
One bad row of 9,415 failed the file, while a file that was cut after a row [passed for a ban](bugs/short-directory-unverifies.md).
[The manual](../docs/directory.md) has what was built. The options that lost were reasoned about and not built, unless they have figures.

## What binds an audit key to an id

| Option | Outcome |
|---|---|
| The request's own signature, and an address that matches Tor's | No proof. Both are public, so one operator could list its keys under every id that has not asked yet, and fill the committee. |
| The first request wins | The same, as a race. |
| A challenge to the relay's address | The maintainer's command would need the network, and nobody could repeat its check. Whoever shares the address passes. |
| The key in Tor's `ContactInfo` | A consensus lacks that field, and Onionoo's copy is unsigned. |
| Tor's Ed25519 identity signs | The stronger key. But neither format carries it, and it may be kept offline. |
| **Tor's RSA identity signs** | Chosen. The id is that key's hash, so the proof stands alone. The key has only 1,024 bits. |

The endorsement is dated, and the edition publishes the date. Otherwise whoever stole an old audit key could send its old request again.
A relay that Tor drops loses that record, so the manual has maintainers keep all requests.

A second model read the code, and found no way for a stranger to list a key under another's id. The audit key signs the id and the network's name, and the identity key signs that request with its date.
So both keys consent, and neither signature can be moved to another request. It found these limits:

- Only the maintainer checks an endorsement. An edition leaves it out, so nodes cannot tell if the maintainer lists a key of its own under an honest id.
- A request names the network and not its genesis. One that was made for a rehearsal of the same name counts, unless a later one replaces it.
- A request can be replaced, but not withdrawn. An operator who gives up the audit stays listed until the maintainer excludes the relay.
- A key that came in by `--directory` is carried into later editions from Tor's lists. Its column `endorsed` stays empty.

## Cut files

An end mark helps only a reader who knows to expect one, and old files have none. So the signed line comes *first*, with the hash of the rest: a file that has lost its end still says what it should be.
That needs no setting, and release 0.3.0 passes over the line as a title.

The requests are CSV too, and can be cut. So a listed key is carried from one edition to the next, and only Tor's list or `--exclude` removes it.

A plain CSV file is still taken, and can still be cut. We considered letting such a file only add relays. Nodes that upgraded would then miss bans, which is the worse error.

An edition names the genesis hash, and not the network's name, which a rehearsal may share. The price is a new edition after a relaunch.

## Asking whether it changed

Validators and ranges depend on the server, and a second file can be out of step with the first. The node instead hangs up once the first line is the one that it holds.
With an edition of 100,000 relays and 12 MB, on a local link with no delay, a poll then cost 181 KB. Each new edition is downloaded whole. Deltas were not tried.

## What measuring and odd files found

| Finding | Change |
|---|---|
| With a callback, the JSON library searches the array so far after each element. 100,000 relays took 17 to 24 s. | Each relay is taken and dropped as it is parsed: 8 to 11 s, as for a consensus. The machine was busy, and the runs were not alternated. |
| Spaces at a line's end voided an edition. | They are left out of the hash. |
| An id with a line break, which could never enrol, was signed. | It is named and skipped. |

## Cost

These are the best and worst of three runs, on one core of a busy AMD EPYC virtual machine (`bench/directory/edition_time.py build/driftway-audit DIR RELAYS`).
Every relay has a request. Checking their signatures takes most of the time, and uses every core.

| Relays | 1,000 | 30,000 | 100,000 |
|---|---:|---:|---:|
| `--consensus` | 0.18 to 0.19 s | 4.2 to 4.3 s | 8.5 to 9.6 s |
| `--onionoo` | 0.19 to 0.21 s | 3.0 to 3.3 s | 8.3 to 10.7 s |
| `--directory` | 0.04 to 0.05 s | 0.39 to 0.45 s | 1.3 to 1.4 s |
| Most memory | 20 MB | 109 MB | 332 MB |
| An edition, which a node without the patch downloads | 0.14 MB | 4.2 MB | 14 MB |
| Downloading and checking it over loopback, in `doctor` | 0.03 s | 0.10 to 0.11 s | 0.19 to 0.20 s |

So with 30,000 relays and 1,000 nodes, the server sends 4.2 GB for each edition. Nodes accept gzip, and can be spread over mirrors.
