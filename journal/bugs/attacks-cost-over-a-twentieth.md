# Attacks cost more than a twentieth of the honest their verdict

Status: open
Known issue: Under 95% of the honest are verified | Colluders dispute or ignore many small countries, or claim many empty towns | Arena/Version4.IsAsAccurateAsPromisedButForKnownBugs

- **Known from** the arena, under version 3. The figures are of drawn routes, on up to four seeds from 3100000.
- **How it shows.** At worst `denial` verifies 93%, `late-denial` 86%, `empty` 80% and `shunning` 77%. Nothing caps refusal.
- **Why it is no limit.** For one remote town [no rule can tell](colluders-get-towns-refused.md). But the colluders cannot be all of those who are refused, once they are over 15%.
- **Test.** `Arena/Version4.IsAsAccurateAsPromisedButForKnownBugs`.

## Through the alarm at a launch

A model had 280 founders in Frankfurt claim Malta, Casablanca, Cairo and Algiers, on routes fitted to real ones. They were refused, but only 92.4% of the honest were verified, against 99.7% without them, and that lasted for all 30 epochs.
By reading, `raise_alarm` is global, so small cohorts on every continent then need proof. [Three mends](../rule-4-founders-last.md#the-alarm) were tried, and none was kept. `Founders.InAFewLateTownsCostThePunctualNothing` is expected to fail.

## Through false claims during a fault

A model had eight colluders in Vienna claim Warsaw, and pad their answers. When Poland's links abroad gained 50 ms, about 93% of the honest were verified on five seeds of five. Before [the mend for padded witnesses](padding-silences-several-witnesses.md) that was so on two. This form has no test of its own.
