# One outage makes renewed checkpoints lose a mirror's IPv6 address

Status: open
Known issue: A client with only IPv6 finds no mirror in a renewed checkpoint | Few mirrors have IPv6, no verdict proves those addresses, and the mirrors were down at an earlier renewal | Mirrors.KeepASecondAddressThroughAnOutage

- **Found by** a model that tested [the mend for IPv6 clients](ipv6-client-loses-mirrors.md). A checkpoint that is made from the genesis again has the addresses.
- **Cause.** A second address is taken only from the last list of mirrors, which drops whoever one verdict does not verify.
- **Not tried.** Keeping former mirrors in the checkpoint, which changes its format.
