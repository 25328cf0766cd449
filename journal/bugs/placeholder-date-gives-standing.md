# A date that means "unknown" gives a founder standing

Status: fixed

- **Found by** a model. With `since` as 1970-01-01, 0001-01-01 or 1899-12-30, `genesis --history` believed the founders of whom least was known.
- **Cause.** Any date before `--standing-before` was taken.
- **Mended.** A date before 2002, when Tor began, gives no standing, and the founder is named. That covers the zero of every common calendar.
- **Test.** `FoundingTest.GivesStandingOnlyToOldClaimsOfTheSameCountry`.
