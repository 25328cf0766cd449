# Clients that lack CPU do not refresh in time

Status: limit

- **Known from** the project's own records, and [measured again](peak-collapses-refreshes.md): 8,000 clients on three shared cores, of which 5,372 waited over 30 s.
- Their own work needs over 80 s of those cores in a minute, so no schedule serves them in time.
