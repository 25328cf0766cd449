# Old colluders can disown a town of newer relays

Status: open

- **Found by a model.** The honest of every town were replaced within eight epochs, while colluding founders, 6% of the roster, stayed. They then called their own towns slow, and the verified fell from 96% to 70%. Version 5 kept 96%.
- **Cause.** They were the only elders. A relay that elders refuse earns no tenure, so the refusal does not end. At a real pace this takes a town whose honest relays are all under about two weeks old.
- **Its twin** is a town whose one honest founder faces a garrison and its far newcomers.
- **Mended** at the switch, where every anchored witness now gets the same tenure: `Switch.LetsNoFounderWhoStayedDisownItsTown`.
- **Not tried.** Asking of elders what is asked of jurors: that they be unusual among towns. Or ending their say over a junior whom they found quick for a day, since its lost pairs then do that work.
- **Test.** `Turnover.LetsNoOldColluderDisownItsYoungTown` is expected to fail.
