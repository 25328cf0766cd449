# Renewal downloaded a static mirror's last page again and again

Status: fixed

- **Found by** a model that read the code. Each such download is about 620 KB.
- **Cause.** A renewal goes on from where it has got to, and so asks with a new query. A static mirror answers each with its last page of handovers.
- **Fix.** Once a host has sent a copied page, its last answer to a query serves for all.
- **Tests.** `PinnedHosts.AStaticOneSendsEachPageOnce`.
