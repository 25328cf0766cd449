# Under version 5, a very quick route admits liars who have no machine near

Status: open

- **Found by a model,** in [its attacks on version 5](../rule-5-attacked.md), on a running network. Friends at the host claim a town at the other end of such a route, and vouch for claims beyond it. On five measured routes 8 of 15 liars were verified, and 9 by version 4. Thirty liars to a place, with no friends, were all refused.
- **Cause.** The proof leaves a fifth for routes that beat the fastest curve, and a few beat it by more. Denver to Kansas City is 887 km in 11.2 ms, which the curve takes for 650 km. Moscow to Saint Petersburg is 630 km in 7.4 ms, taken for 435.
- **Tried.** That fifth, and anchors that take the reach of light in fibre, which ends the friends' second step. A host with such a route to the claim itself still passes.
- **Not tried.** A lower bar for first proofs, at over half a point of the honest for each millisecond.
- **Test.** `Adversary.ARouteThatBeatsTheCurveByAThirdAdmitsNobody` is expected to fail.
