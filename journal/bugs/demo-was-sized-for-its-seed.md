# The demo's size was chosen so that its seed passed

Status: fixed

- **Known from** the project's own records. At 1,000 relays it accepted 11 of 151 false claims, against its bar of 5%, and was moved to 2,500 relays and one epoch.
- **Fix.** It has its 1,000 relays and two epochs again, with the same attack, seed and bar. Version 2 of the rule passes: 96.9 and 96.8% verified, and 2 of 151 accepted. That misses the promise of 1%, and the demo says so.
- **Other seeds.** In process (`driftway-lab case --relays 1000 --seed N --set churn=0 outages=0`), the first epochs of seeds 2 to 8 verify 93.6 to 97.4% and accept none.
- **Version 3** of the rule has its figures in [switch.md](../switch.md#the-demo).
- **Test.** `make demo`.
