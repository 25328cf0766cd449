# An empty list of countries gives other-country

Status: fixed

- **Found by** a model that tested the verdict. 32 honest relays far from any mapped town were refused.
- **Cause.** The empty list was read as ruling out every country.
- **Fix.** It rules out none.
- **Tests.** `Countries.ThatAreEmptyRuleOutNoCountry`. It fails under version 1, and the script that found it now passes.
