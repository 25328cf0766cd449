# Movers are verified while the uplink of those whom they left is slow

Status: open

- **Found by a model,** on three seeds of three. 30 seats left Reykjavik for Frankfurt, and padded to keep their times abroad. While the 57 honest had 15 ms more on their uplink, all 30 were verified, and none of the honest. After 26 hours of that they stayed verified. Version 3 does the same.
- **Cause.** Of two parties to a new rift, the one whose times abroad have changed is taken to have left, and the other is excused.
- **Tried.** A seat lost its voice for such a change only if the rift was about as deep as it. That alone changed nothing, since `blame_by` excuses the movers too.
- **Not tried.** Excusing nobody where the rift is the deeper. Whoever stays behind in an unwatched town would then be refused with most real movers, and that cost was not measured.
- **Test.** `Movers.AreRefusedWhileTheUplinkOfThoseWhoStayIsSlow` is expected to fail.
