# A flood that fills a relay's line takes its verdict

Status: limit

- **Known from** the project's own records ([probes.md](../probes.md)). Nothing can time a line that is full for the whole probing time.
- The relay is then `offline`, which costs no standing. `Trial.AFloodIsCountedAndGetsNoAnswer` covers floods that leave room.
