# Tor has its list only in memory, from a follower that owns it

**Problem.** A list in a file had to be withdrawn by somebody. In 0.4.0 a single run left a sleeping *keeper* for that, which guessed from locks, dates and lines whether the file was still its own.
Models found that the list stayed in force if the keeper was killed, if the run was a container's command, if the file was edited, and if it was mounted into a container. Each mend had added a case.

## The design

The file never holds the list, so nothing that happens to the file matters. It closes the hop, and a follower opens that with `SETCONF`, after `TAKEOWNERSHIP`.

| What fails | What closes the hop |
|---|---|
| The follower is killed, or its container ends | The kernel closes its connection, and Tor exits. No process id is involved. |
| Tor restarts or reloads, or the power fails | Tor reads the file. |
| The follower is stopped, or hangs | A timer sends it SIGKILL 5 s after the expiry. The kernel spares process 1 that signal, so there the follower is a child. |
| The verdict expires | The follower closes the hop, and the circuits. A change of options alone lets open streams go on. |

The timer counts the time that the machine is awake, or each night's sleep would end Tor. A frozen cgroup was not tried.

The fragment has a third relay that does not exist, whose fingerprint is a hash of the file's path. By that the follower knows its Tor. Without it, the default `--control` could give one Tor another's list.

The control port brought more: Tor's own consensus with no file, circuits that end when their relay is dropped, and [no spare circuits](bugs/tor-extends-spare-circuits.md).
It also replaced the way back in for a follower behind its own Tor. That shut Tor's ports to all but 127.68.87.1, and probed them for 25 s. Now Tor holds each stream, and the follower knows its own by a random SOCKS name.

## Options that lost

Only the first row's exit was measured, by another model. The rest were reasoned from Tor's manual and source, and not built. The code of the keeper is in 17068b00.

| Option | Why not |
|---|---|
| `__OwningControllerProcess` in a fragment that has the list | Tor polls each 15 s, so every start has the old list for that long. The id means another process after a reboot or in another namespace, and a stopped process or a zombie counts as alive. |
| A single run that leaves a process to own Tor | Each run must take Tor over from the last one's process, which is the keeper's guessing again. In a container it would end Tor at once. |
| The follower attaches every stream, and owns nothing | Tor would survive a kill. But open streams and onion services would go on, and two followers would let each other's streams pass. It is used only behind the follower's own Tor. |
| The follower starts Tor as its child | It would replace every packaged service, and serve only one hop. |
| `ExcludeExitNodes` of all other addresses, in place of turning conflux off | About 40,000 patterns for 2,000 relays, which Tor matches one by one. [A shorter form](tor-exclusions.md) came later. |
| Also trying Debian's socket by default | The manual's old service would work unchanged, but the program would hunt for a Tor. |
| An ids file's date as its expiry | A reader that waits for a later date would miss the refusal. |

## What went wrong

- **Tor remembers that it has no path.** It works that out while the hop is closed, and `SETCONF` does not make it look again. Of 80 new Tors with a follower for middles, 9 stayed at 50% of their start, against none of 80 plain ones.
  After a restart it befell exits and middles each time. A test network's consensus comes every 20 s, which hid it: the real one's takes an hour.
  `NEWNYM` and `ACTIVE` did not help. Toggling `FetchDirInfoEarly` did, but it sends a client to the authorities. So the follower sends a reload that reads no file. Then 24 of 24 started.
- **`%include` does not stop `SAVECONF`,** once any option has been set. [The follower now spoils what it would save](bugs/saveconf-can-keep-a-list.md).
- **A second model found [four more ways](bugs/other-ways-for-a-list-to-stay.md)** for a list to stay in force.

## What it costs

The source grew by about 240 lines: the control protocol and the hold on Tor are longer than the keeper and the gate were.
A timer's job no longer works for Tor: it needs a process that stays, and a control port. A killed follower takes Tor with it. A long stream ends when its relay leaves the list.
A file in any other format is only a record. No reader of a file can be forced to check its expiry.
