# Under 1 MB/s of keyless messages holds a seal up for minutes

Status: fixed

- **Found by** a model that tested nodes under stress, with 800 connections.
- **Cause.** A short announcement could decode to a megabyte, also on a link that was already closed, and votes and jobs waited in one queue behind thousands of them.
- **Fix.** An announcement's bounds are checked while it is read, and a closed link's messages are not read. Whatever comes over a link without a place waits in a lane of its own (`src/node/guest_lane.h`), which gets one turn in eight while there is other work. That also covers guests' other costly messages, such as false certificates.
- **Cost.** Guests and handshakes wait longer on a busy node.
- **Tests.** `Bounds.AShortAnnouncementCannotClaimMuchMemory` and `GuestLane`. The script that found it passes.
