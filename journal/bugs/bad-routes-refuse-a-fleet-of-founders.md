# A few bad routes refused a thousand founders in the US

Status: open

- **Found by a model,** in two of 30 launches with Tor's concentration. One lost 1,047 relays in Miami to six objectors. In the other, a dispute in New York also cost Florida and California.
- **Cause.** A group's size counted against it. And one fleet was most of the country, so its dispute barred all other towns there from giving proof.
- **Tried, and undone** ([patch](main-country.patch)). In a country with over a quarter of the roster, towns always proved each other's cohorts, and size counted a third against founders whom their region had timed.
  A model that tested this showed that liars' own claims lift any country with a tenth of the honest over that bar. From one host in Dallas, 1,230 claimed Atlanta and 120 the empty places around it. All 1,310 far ones were verified on six seeds of six.
  Without the mend that attack still [succeeds on one of the six](thinly-watched-towns-are-taken.md).
- **Kin.** [A quarrel at the launch lasts](a-quarrel-at-the-launch-lasts.md).
- **Tests.** Two of `LargeCountry.*` are expected to fail. No test has the attack: it was shown on routes fitted to real ones, and three forms of it in made-up worlds did not get past the mend.
