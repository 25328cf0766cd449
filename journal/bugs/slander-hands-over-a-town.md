# Six slanderers took a town in a day

Status: fixed

- **Found by a model.** They got the 58 witnesses of Reykjavik dismissed, and then admitted far newcomers.
- **Cause.** Objectors could pick who stayed verified, and one such seat got all others dismissed. Slander by report alone met no dissent in return.
- **Fix, in version 4.** Objectors clear relays only if they clear most. No seat is lost on its town's word alone. Dissent goes by the slower report, and refused steady seats are heard.
- **Test.** `SlanderWinsNothing.ThatOutlastsATownsWitnesses` and `ThatOnlyOneEndReports`
- **Cost.** Movers who report their old times look like the slandered. So two of them now get a remote town refused, as two who stall it always could.
