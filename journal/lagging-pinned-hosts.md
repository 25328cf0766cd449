# Pinned hosts must show one history, and need not be equally far along it

[One host that lagged](bugs/one-lagging-pinned-host-locks-new-installs-out.md) stopped every renewal. The mend had to keep the promise that one honest host in reach stops a forger who has old keys and all the other hosts.

## Which committee

| Option | Why not, or why |
|---|---|
| A plain vote | Two forgers outvote the honest host. |
| Drop any host with an earlier committee | A forger makes its history longer, and the honest host is dropped. |
| Drop a host whose committee is in a later one's history | Safe, but with one host dead and one behind nothing is taken, though both show the earlier committee. |
| **The latest committee that over half have reached** | Chosen. It needs the four cares below. |

1. Naming a true committee takes no key. So a host counts as behind only if the later history has a *seal* of its committee. A restart may pass over a committee, but only one that has sealed just its first epoch, and only from a base that the true one before it sealed.
2. Leaked keys can keep a true old committee in office. So each host that is further on dates the chosen committee by its handover, and the earliest date counts.
3. A forged succession can end in a true committee. So an outgoing committee is taken only if every host shows it, or has stopped no later.
4. Later hosts go on from where the first has led, and vouch only for the seals that they showed themselves. The hosts that lag are therefore asked first.

A lagging host's seal is not compared with the date of its committee's handover. Whoever could forge that handover could also date it.

## Time

To cut a host short is to silence it, and a forger's files can be small and quick. So a short turn once over half agree was rejected: on a slow line it would drop just the honest host.
A first try gave the two ways of asking a host one turn. A false guide could then use up the honest host's time, as `ASlowLineSilencesNoHost` showed. The second way now earns its own.
