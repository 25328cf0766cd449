# Ids that the directory has dropped swell the roster

Status: fixed

- **Found by** a model, in [the design of listings](../listings.md#what-remains). An operator with 15% of the directory that lists new ids every 11 epochs has 36% of the roster.
  The dropped ones neither witness nor get seats. But they are drawn as neighbours and keepers, and count in whether an epoch is complete.
- **Cause.** A relay stays in the roster for a day after it was last steady, and those three draw on the whole roster.
- **Fix.** Version 4 leaves out as many of the unlisted as make the roster larger than the most that were steady at once in the last day. Neighbours, the sample that vouches for `latest`, and the keepers who confirm an epoch all come from one draw, which now skips them. So do completeness and the size of a keeper's share.
- **Not chosen, by reading.** Leaving out all the unlisted would hand those draws to the colluders when a directory is bad. Evicting sooner, or only beyond a cap, would let colluders fill the cap and so have a town's unlisted honest witnesses forgotten.
- **Left.** Replaced ids are still timed and stored, as newcomers are. If honest relays are unlisted too, the lot that spares some cannot tell whose they are, so the operator can gain as many places as the honest have lost.
- **Cost.** A replaced relay's node is dialled by nobody, and depends on the links that it dials.
- **Tests.** `ReplacedIds.*`. The operator's share of the draws falls from 35% to 15%. They take the place of an expected failure that demanded one particular mend, a smaller roster.
