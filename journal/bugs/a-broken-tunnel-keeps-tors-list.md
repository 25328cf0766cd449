# Tor keeps an expired list if a tunnel to its control port breaks

Status: open

- **Found by** a model, with [the other ways for a list to stay](other-ways-for-a-list-to-stay.md). That record called it fixed, with a warning in the manual.
- **What happens.** A user leads `--control` from loopback to a Tor on another machine. The line breaks without a word to Tor, which keeps the list past its verdict's expiry.
- **Cause.** Only the end of the follower's connection makes Tor give the list up. Tor has no option that expires.
- **Considered, and not built.**

  | Mend | Why not |
  |---|---|
  | Refuse an address that is not among Tor's own listeners | A tunnel usually has the same port at both ends, and a container's published port often does not. |
  | Compare Tor's process id with the socket's owner | The id means another process in a container, and a port's owner is hidden from other users. |
  | Have Tor send an event each second | Its kernel takes about 15 minutes to give a line up, and a tunnel that still reads never does. |

- **Test.** `faults.tor.no_list_outlives_its_verdict_behind_a_tunnel_that_breaks` is expected to fail.
