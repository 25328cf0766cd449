# Escorts in the towns around hid movers from the honest farther off

Status: fixed

- **Found by a model.** Cases of `trickle` accepted up to 87%, though every honest witness of the region found the movers slower or silent.
- **Cause.** A move was a share of all kept pairs, of which escorts were most. They also gave the other towns' vote that a broken pair called for.
- **Fix.** Pairs with outsiders are counted apart, and a relay whose own times speak against it needs their vote.
- **Cost.** Where no outsider can tell, a provider whose routes abroad gain over 12 ms loses its verdicts meanwhile.
- **Test.** `FaultsAdmitNobody.ThatMoversFeignByIgnoringOutsiders`
