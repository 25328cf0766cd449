# Four slow hours before an outage handed a town to liars who slept

Status: fixed

- **Found by** a model that tested the verdict. Four founders in London were `supported` in all six hours for which Reykjavik's 20 witnesses were off. The mend for [one good hour](one-good-hour-loses-a-country.md) had extended that to towns that were verified again.
- **Cause.** The absent counted only if they had credit, or had not been too slow.
- **Fix.** They also count if they had credit until they became slow. A liar could have kept that voice by going offline sooner.
- **Cost.** Honest survivors without credit [wait](survivors-wait-for-the-absent.md) for such witnesses too.
- **Left.** By reading, witnesses who lost their credit as `contested` still do not count against a side without debt.
- **Test.** `Outage.AfterASlowSpellDoesNotHandATownToLiarsWhoSlept`.
