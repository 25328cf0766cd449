# `verdict.json?country=IS` returned every relay

Status: fixed

- **Found by** a model that did users' work from the manual alone.
- **Cause.** No route looked at parameters that it did not know.
- **Fix.** Each route names its parameters, and any other, or a repeat, gets 400. The verdict's text forms filter by country, status and basis, under the ration for old epochs.
- **Test.** `RoutesTest.NoRouteIgnoresAQuery` and `RoutesTest.AQueryNarrowsTheVerdictsText`.
