# Under version 5, escorted liars in empty places gain by waiting

Status: fixed

- **Found by a model,** in [its attacks on version 5](../rule-5-attacked.md). A few friends run truthfully in a town. Newcomers on a host over 1,000 km away claim an empty place 260 to 450 km from that town, and add no delay. The friends call them quick.
  None of 234 was verified after 16 epochs, and 1.7% after 48. Version 4 verifies 1.3% throughout. Earlier weights, behind much the same proof, reached 36 to 52%, so every refit should play `backhaul`.
- **Cause.** No honest witness is near enough to disagree, so about 70% of such liars are proved each hour. The fitted part refuses them for 15 to 45 epochs, and then some turn to verified and stay so. Why it turns was not traced.
- **Tried.** On the earlier weights, a first proof's terms until the relay is a witness took 36% to 31%. A bar that rises with the relay's debt took it to 34%.
- **Mended** by [a fit with lessons of up to 100 epochs](../rule-5-doubt.md). The proof still admits some such liars, so other weights could reopen this.
- **Test.** `Adversary.EscortedLiarsInEmptyPlacesGainNothingByWaiting`.
