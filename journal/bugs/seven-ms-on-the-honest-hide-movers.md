# 7 ms on the honest witnesses' uplink hid escorted movers

Status: fixed

- **Found by a model.** Five of 70 colluders left Reykjavik, and stayed verified for a day.
- **Cause.** Only steady witnesses could break a pair, and the honest had moved a little.
- **Fix.** Every seat that has not left can.
- **Test.** `FaultsAdmitNobody.ThatSlowThoseWitnessesALittle`
