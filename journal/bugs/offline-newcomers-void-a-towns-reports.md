# Newcomers who hoarded pairs voided chosen witnesses' reports

Status: fixed

- **Found by a model.** 1,300 keys voided the reports of Iceland's 15 honest witnesses, and 50 movers then kept the country.
- **Cause.** A report was void if it overstated most far pairs, which were taken to be drawn evenly. But a newcomer gets a new panel when it is refused, and keeps one by going offline.
- **Fix.** Only strangers and a witness's own picks can void its report, or show a delay of its own afar. Only witnesses can show that it has a firewall.
- **Test.** `Boasters.WhoHaveWaitedForAPairWithAWitnessDoNotVoidItsReport`
