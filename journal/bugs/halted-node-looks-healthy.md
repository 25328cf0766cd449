# `status` and `doctor` exited 0 on a node that lacked the network's rules, or never voted

Status: fixed

- **Found by** a model that reviewed the design, on nodes that had stopped at a rule switch.
- **Cause.** Neither read the notice, and no metric or `doctor` line covered a seat that abstains.
- **Fix.** Rules that the program lacks are a trouble from the start of their notice. `doctor` warns of seats that do not vote, and the manual has an alert for those that do not for four hours.
- **Test.** `RoutesTest.StatusNamesRulesThatThisProgramLacks`. The alert has not been run in Prometheus.
