# A node without compiling, a mirror's cap, and an inventory that can be applied again

**Problem.** A model that tried release 0.4.0 as a volunteer compiled for 19 minutes on two cores, and found that its mirror might send 1.6 TB a month. As an operator of 200 relays, it could run neither `init --fleet` nor `node --new` twice.

## Static programs

They link the same objects as the tested programs, so CI compiles nothing twice for x86-64. The Debian package now does too, and so Debian's hardening flags moved into the release build.

| Option | Result |
|---|---|
| Debian's `libcurl.a` | It needs Kerberos, of which Debian has no static library. We compile Debian's source of curl for HTTP alone. |
| fmt, spdlog and toml++ as headers only | It would change every object's flags. One file now compiles their code, and the other objects stay as they are. |
| musl | Not built. Debian has no C++ library for it, and every object and library would differ from those that are tested. |
| Shipping the shared libraries beside the program, as `make bundle` does | It needs the host's glibc to be new enough. |
| A tool to make the image | We write its five files with tar and jq, so that skopeo and umoci are independent checks. |

A static glibc still loads the modules that the host's `nsswitch.conf` names, so the program sets its own list. The image's TLS roots come from Debian's files, since the building machine's bundle may hold its owner's own.
The package is 20 MB, half of it `driftway-audit-past`.

qemu 7.2 refuses the socket option for time stamps, and the node would not start. It already coped with sandboxes that take the option and stamp nothing, so it now goes on in the same way.
crun 1.8 does not run where cgroups are in hybrid mode, as on our machine, so the test makes the namespaces itself. No container engine has run the image.

A static node once corrupted its heap, inside SQLite by the look of it. We suspected Debian's static SQLite. The cause was a header that had been edited during the build.

## The cap

The cap existed, as a bucket that holds a day's share, but was off. One address at 5 Mbit/s could empty that bucket in 80 minutes and keep it empty. It could also do so by refusals alone, at 75 connections a second.

Now an address that has had 4 MB may use only half of the bucket. The test plays seven hours in which clients want nine tenths of each hour's share in 12 minutes, beside one greedy address, a whole /16 of them, or 150 empty requests a second. No client is refused.

| Wrong guess | What happened |
|---|---|
| Count all of an address's bytes toward its provider | One heavy address made its whole /16 heavy, and a client there was refused in the fourth hour. Only a light address's bytes count now. |
| Decide that by the bytes with their headers, and admit by those without | A provider sat just under the limit for ever, and clients were refused in the second hour. |
| Record an hour's share ahead at each start | Ten crashes in nine minutes shut out every export, with next to nothing sent. Another model's check met that. A run now records no more ahead than it has earned or sent. |
| Admit an answer if it fits | A stream of small answers leaves no room for a first download. |

By the arithmetic, it now takes five providers with 64 addresses each to empty the bucket once, and 64 to keep it empty.

## Fleets

| Option | Why not |
|---|---|
| Write `node.toml` afresh | It loses comments, and toml++ keeps none. We replace lines by the parser's positions, and parse the result before writing it. |
| Ask the node whether a leaving relay is done, and drop its table | `init` would need every machine to be up, and the table is the only record of which file is that id's key. |
| A journal of the run, for interruptions | The order of writes is enough. The test kills a run at each `write`, `fsync`, `rename`, `unlink` and `mkdir`, and then applies the same inventory or another. |
| Let `--new` pass if there is a store | It would end up in scripts, and after a lost disk a founder could vote twice. `--prepare-only` alone now assumes the worst, which is always safe. |
| A mark from `init` that the keys have never run | Copying the folder out again would bring the mark back. |

Of 65 variants of an inventory as spreadsheets and people save it, 33 gave the same result, and 32 were refused with the line and the cause. None was misread.
A model that wrote none of this made 842 random changes of an inventory, killed 301 of the runs, and lost no key. It found that a folder was renamed before the checks that could refuse the run.
