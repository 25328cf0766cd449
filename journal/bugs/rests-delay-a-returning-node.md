# Colluders could keep a returning node waiting for 20 minutes

Status: fixed

- **Found by** a model, as the cost of [the rests](requests-fill-the-thinnest-lines.md). Recovery promises two minutes.
- **Cause.** Colluders can use up a node's ration and its reserve, and so make it rest. The three possible rests overlapped, so all nodes could rest at once. And a returning node asked only its neighbours, whom anyone can work out.
- **Fix.** There are two rests, which do not overlap. Over a third of the seats must serve during each, so an honest quorum always has one that does. They are the lowest and the highest by address, which keeps a node's seats together. Other nodes draw either.
  A node that has been behind for 6 s without sealing an epoch links to four more nodes, drawn in secret, and does so again every 6 s.
- **An option that lost, on argument.** A reserve for each key would have to be split among 1,350 colluding keys, which leaves each less than one reply.
- **Cost.** A node with seats at both ends does not rest. That takes about a third of the seats, or addresses far apart. Most members' rests are no longer secret.
- **Tests.** `Rests`.
