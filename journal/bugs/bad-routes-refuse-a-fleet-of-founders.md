# A few bad routes refused a thousand founders in the US

Status: fixed

- **Found by a model,** in two of 30 launches with Tor's concentration. One lost 1,047 relays in Miami to six objectors. In the other, a dispute in New York also cost Florida and California.
- **Cause.** A group's size counted against it. And one fleet was most of the country, so its dispute barred all other towns there from giving proof.
- **Fix.** In a country with over a quarter of the roster, towns always prove each other's cohorts. There, size counts a third against founders whom their region has timed.
- **Cost.** Escorted founders there can pass in larger groups, if they answer the region on time. Before, the bound was about 180 in each town. No case that we played accepted more.
- **Left.** In other countries [a quarrel at the launch still lasts](a-quarrel-at-the-launch-lasts.md).
- **Tests.** `LargeCountry.*`
