# Attacks cost more than a twentieth of the honest their verdict

Status: open
Known issue: Under 95% of the honest are verified | Colluders dispute or ignore many small countries, or claim many empty towns | Arena/BuiltIn.IsAsAccurateAsPromisedButForKnownBugs

- **Known from** the arena, under version 3. The figures are of drawn routes, on up to four seeds from 3100000.
- **How it shows.** At worst `denial` verifies 93%, `late-denial` 86%, `empty` 80% and `shunning` 77%. Nothing caps refusal.
- **Why it is no limit.** For one remote town [no rule can tell](colluders-get-towns-refused.md). But the colluders cannot be all of those who are refused, once they are over 15%.
- **Test.** `Arena/BuiltIn.IsAsAccurateAsPromisedButForKnownBugs`.
