# How a new or returning client gets a committee that it can trust

**Problem.** `checkpoint --genesis OLD --node URL` followed the handovers from a committee of any age, over plain HTTP. Whoever holds
an old quorum's keys can sign a whole succession, so that one node, or anyone on the path to it, chose the client's committee.
No signature can mend that: once the starting point is old, somebody's word is needed. Nothing here was measured.

| Option | Outcome |
|---|---|
| One's own node, on loopback | Taken. It is what the first release documented. |
| Three hosts that the user names, all agreeing, over https or .onion | Taken. One honest host is enough to stop a forgery, and one liar can only make the command fail. |
| The same over plain HTTP | No: one attacker near the client poses as all three. |
| Many mirrors from the old checkpoint's list | No: plain HTTP again, and a forged log names its own mirrors. |
| A committee's hash on the command line | No: it has no date, and who can hand over a hash can hand over a checkpoint. |

**The default state file** was first to be named for the network. Then one forged checkpoint with a far later term would win over
every true one given afterwards, with no sign of it. It is named for the starting committee instead. The price is that the first fetch with
a later committee's checkpoint can be handed any verdict of that committee that is still valid. `--state` does not pay it.

**The demo's node** answered 503 because a node alone cannot know that its verdict is the latest, and that verdict expires within minutes
anyway. So `driftway-lab resume` starts all the nodes again. The demo had come to fail its own bar of 5%: its liars (seed 1) lie by little over 1,000 km, and
11 or 12 of 151 were accepted, where seeds 2 to 8 accept none (`driftway-lab case --relays 1000 --seed N`). Those that were rejected were placed no better
than within 1,200 km, often in the country that they claimed. For a while it played an easier attack, `--set hosts=any`.

**The demo now plays the usual attack**, on the default seed and with the same bar, since cheaper probes let two cores carry 2,500 relays: one epoch of 120 s, and 90 s of CPU.
Each run was pinned to two cores of a busy machine. The cells are verified / accepted, in %, of the worst epoch.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| 2,500 relays | 96.7 / 0.5, twice | 96.0 / 0 | **87.3** / 0 | 97.8 / 0 | 99.1 / 0 | 96.4 / 0 | **91.7** / 0 | 96.4 / 0 |
| 2,000, two epochs of 90 s | 96.5 / **4.3** | 95.8 / 0 | **91.2** / 0 | 96.7 / 0 | 98.8 / 0 | | | |

We took 2,500 after seeing that seed 1 came close to the bar at 2,000, so its meeting the promise is no evidence of accuracy. 3,000 relays in 60 s and 5,000 in 75 s had incomplete
epochs, under heavy load from other work. Size is not what decides: in the arena, 70, 80, 85 and 65% of 20 `spread` worlds hold at 1,000, 2,000, 3,000 and 5,000 relays
(`--first-seed 1 --set churn=0 outages=0`), so the run no longer blames a miss on it. Liars who come to a running network (`late`) are an easier attack, and a cluster's roster is fixed.
Liars on the best hosts are still placed only within 1,000 to 2,500 km, and the demo prints that radius.

# A newcomer's way in: the four roles, from the manual

A model that wrote none of the code followed the README, docs/, `--help`, the C header and the example, on 1ae3ac8, on loopback, on a busy machine.
It had just shortened clients.md, so that page had no independent reader.

| Role | What was done |
|---|---|
| Install | A clone of a `file://` URL, `make demo` (94.0% verified, 0 of 151 accepted, and it says that this misses the promise), and `cmake --install` to a prefix. That program recomputed the demo's verdict. |
| Package | `build-deb.sh`, and `apt install` on overlays of `/etc`, `/usr` and `/var`. Its node joined a rehearsal and was verified. There was no systemd, so the unit did not run: the node was started directly, as the package's user. |
| Client | `checkpoint`, `fetch` from nodes and a static mirror, and the C example through pkg-config and CMake. |
| Operator | One relay joined, lost its folder and came back with `--recover`. 200 on one node, as founders (all verified) and as joiners. |
| Auditor | `explain`, `export`, `recompute` from a file and a folder, a damaged export (refused), and a node without relays. |
| Maintainer | The rehearsal as printed, and steps 1 to 4 with 203 founders and a history. The same files gave the same hash. |

Later the package was installed in a bare Debian 12 under `systemd-nspawn`, with its own network. The unit refused to start without a store, was verified in a rehearsal with all
its restrictions on, came back after SIGKILL, and stopped cleanly. `LimitNICE` had no effect there, since that machine may not raise the limit.

Not tried: a browser, nginx, a working SOCKS proxy, a checkpoint over 30 days old, a relaunch.

| Wrong turn | Whose fault | Now |
|---|---|---|
| 200 honest relays joined the rehearsal's four founders, in 10 s epochs: 102 were verified and 15 rejected, as was a lone relay on another node. The manual's remedy, `probes_per_second` (60,000), gave 128, and still rejected some. With 30 s epochs 153 were verified and none rejected. The likely cause is the founders' 400 questions a second. | The manual's | launch.md says to make them founders. |
| For that lone relay, `explain` said that witnesses "agree that it answers too slowly", and advised traceroute. Its only time was 0.1 ms, and voted for it. Four partners showed "no report", though all 205 reports were in the block. Neither `doctor` nor the log named the cause. | The program's | `explain` and `doctor` say that partners did not ask it. Most of the unverified joiners had no partner at all, since four witnesses have room for 640 pairs, and were told to add an address. They are told the cause too. |
| auditing.md offered a node with no relays, but `init` requires `--id`. | The manual's | operating.md names the three keys. |
| `fetch` through a dead proxy printed relays and exited with 0. They came from its saved verdict, which was still valid. | The manual's | clients.md says so. |

The rehearsal also did not say how to add a relay or how to stop, nor clients.md that `fetch` prints addresses and claims. Both do now.

## Five more walks

Each was by a language model that had seen nothing of the project, from a fresh clone, and all but the last found something new. The docs or the program were mended in between.

| Walk | Roles | Wrong turns |
|---|---|---|
| 1 | All | With 200 relays, a node ran out of probes in silence, and others went unverified. The maintainer could not run one folder's tests, or find the wait for a leader. |
| 2 | All | None for the launcher, the client's developer, either operator or the auditor. The maintainer was not told which tests go with which part, or what a changed constant takes. |
| 3 | Maintainer, really making three changes | The waits for a leader were not tied to names in the code, and no test noticed that they had doubled. |
| 4 | The same | The docs said to time a changed wait, but no benchmark has a leader that lists and then stays silent. They now say so. |
| 5 | The same | None. |
