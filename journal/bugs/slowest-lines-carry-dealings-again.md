# On the slowest lines a member takes in the dealings several times

Status: open
Known issue: A seal comes minutes late | Members' lines carry 0.5 Mbit/s or less, and the dealings have not spread by the close | ThinLines.BringTheDealingsLittleMoreThanOnce

- **Found by** a model, on 12 real nodes with 256 seats, lines of 0.5 Mbit/s and epochs of a minute. The first seal took 89 to 106 s, and the second had not come after 140 s. All 256 dealings would take 35 s. Hourly epochs spread them before the close, except after a stall.
- **In the simulator** the log goes on sealing. In the test a member takes in 501 KB, for 103 KB on a fast line. All its dealings together are 135 KB.
- **Cause.** Every seat deals, since none sees the others' dealings in time. Gossip stays with a request only while new items come at 0.5 Mbit/s, so below that it asks one peer after another.
  The dealings then hold up lists and votes, and views are lost.
- **Tried.** Not asking again for a dealing once f + 1 are held left 493 KB. Only 194 KB of that were dealings. The rest was votes, certificates, announcements and roll calls, through three minutes of lost views.
  So the test, at 32 kbit/s, cannot pass by mending the gossip of dealings alone.
- **Not tried.** Letting views and requests grow by the rate that the line has shown, as the fetching of pieces does.
