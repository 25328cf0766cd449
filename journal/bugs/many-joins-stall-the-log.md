# A wave of joins hung each leader

Status: fixed

- **Found** by a model that tested release 0.5.0 on 156 machines. With 2,500 joins among 30,000 relays, fourteen views were lost and the close took 158 s.
- **Cause.** A leader that lacked a due change tried again every 50 ms. Each try decoded every list, counted half a million names in a tree and hashed every change. The pause counted from the start of the try, so once a try took longer, every message cost one, and the answers that it waited for never came up.
- **Fix.** A leader keeps a *draft*: one quorum of lists and what they decide. While it waits, it looks only for what is still lacking. It drafts again for a new view, or if there are new lists and the draft is thin or overdue. The pause is as long as the last try took, and names are counted by slot.
- **Result.** On 18 local nodes with 80,000 relays and 5,500 joins, release 0.5.0 had lost 5 to 7 views and taken 29 to 44 s on four cores. Two runs on three cores now sealed in view 0, after 9.7 and 7.1 s.
- **Left.** Long lists took 2.3 s of those 7.1. [Version 6 mends that](long-lists-flood-the-members.md).
- **Test.** `Floods.ALeaderFetchesTheDueJoinsThatItsPoolLacks` counts the drafts. With a draft for each try it finds five.
