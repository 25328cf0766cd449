# Movers who padded their answers silenced five honest witnesses

Status: fixed

- **Found by a model.** 1,300 colluders in Sofia answered its five honest seats 10 ms late, and then moved to Virginia. That passed for a fault, and all stayed verified, on five seeds of six.
- **Cause.** [An earlier mend](mistaken-claims-refuse-a-country-in-a-fault.md) took whoever had no short pair in its town for a mistaken claim. Five among 1,300 seldom draw each other.
- **Fix.** That alone now explains two at most. Where there are more, each must also beat the fastest curve toward 7.5% of its region abroad. None is verified on those six seeds.
- **Tried.** Asking that of every one refused a whole country for one mistaken relay that was far from all hubs. Also accepting slow times to the nearest towns abroad let the movers in again, on five seeds.
- **Cost.** Three mistaken claims of one town, all away from the hubs, cost it its verdicts during its country's fault. [Colluders can bring that about](attacks-cost-over-a-twentieth.md#through-false-claims-during-a-fault). [Two honest witnesses can still be silenced](alike-worlds-are-judged-unsafely.md).
- **Test.** `FaultsAdmitNobody.ThatMoversFeignAfterPaddingTowardSeveralWitnesses` failed on all eight seeds.
