# A country that had a bad hour before it went dark raised no alarm

Status: fixed

- **Found by** a model that tested real nodes. A country's one machine died during the first probes, and no `went-dark` ever came.
- **Cause.** Only relays that were verified exactly two epochs earlier counted.
- **Fix.** Each of the four epochs before the two dark ones is a baseline. The alarm is raised when the bar is first met against one.
- **Cost.** A gap in a node's history leaves the five epochs after it unexamined, where it left two. A country that is unverified for four epochs before it goes dark still raises none.
- **Tests.** `AlarmsTest.ACountryThatHasABadHourBeforeItGoesDarkRaisesOne` and `ACountryWhoseMachinesDieAnEpochApartRaisesOne`
