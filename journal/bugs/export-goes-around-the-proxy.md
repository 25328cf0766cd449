# Commands dialled relays directly, though a proxy was meant

Status: fixed

- **Found by** a model that traced `export`. Sent through Tor to an onion, it fetched a dropped epoch from 8 relays' peer ports, directly. So did `recompute --node` and `history round-trips`.
- **Others of the kind.** With only `https_proxy` or `HTTP_PROXY` set, every mirror was dialled directly, since mirrors are plain HTTP and libcurl reads neither for that. An `.onion` source with no proxy was passed over, and the next source was dialled.
  `relaunch`, `doctor` and `init --restore` dialled peer ports whatever was set. `explain`, `preview`, `history`, `export` and `recompute` had no `--proxy`.
- **Fix.** [One class decides](../egress.md), and no request can be made without it. Old epochs come from their keepers' mirrors, and the code that linked to peer ports is gone.
- **Tests.** `faults.egress.*` watch the line of the machine on which each command runs. `layout` lists the files that may open a connection.
