# `explain` gave a false reason for a newcomer with a rare address family

Status: fixed

- **Found by** a model that tested the clients. It told an IPv6-only relay of loneliness, and advised changing a right claim. A relay that its town had no room for was told that it was too slow.
- **Cause.** The rule's explanation did not carry those two obstacles.
- **Fix.** It does, and the sentences name them.
- **Cost.** None.
- **Tests.** `AccountWords.NameAnObstacleThatTheTimesDoNotShow`, and the script that found it on real nodes.
