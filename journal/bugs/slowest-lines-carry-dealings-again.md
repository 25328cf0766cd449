# On the slowest lines a member takes in the dealings several times

Status: open
Known issue: A seal comes minutes late | Members' lines carry 0.5 Mbit/s or less, and the dealings have not spread by the close | ThinLines.BringTheDealingsLittleMoreThanOnce

- **Found by** a model, on 12 real nodes with 256 seats, lines of 0.5 Mbit/s and epochs of a minute. The first seal took 89 to 106 s, and the second had not come after 140 s. All 256 dealings would take 35 s. Hourly epochs spread them before the close, except after a stall.
- **In the simulator** the log goes on sealing. In the test a member takes in 501 KB, for 103 KB on a fast line. All its dealings together are 135 KB.
- **Cause,** by reading. Every seat deals, since none sees the others' dealings in time. A dealing is pushed to every member, and is also asked of a third that announces it meanwhile. Gossip then stays with a request only while new items come at 0.5 Mbit/s, so below that it asks one peer after another.
- **Not tried.** Judging a request by the rate that the line has shown, as the fetching of pieces does, and announcing dealings in place of pushing them.
