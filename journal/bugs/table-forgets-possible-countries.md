# One epoch that ruled out no country wiped the table's memory

Status: fixed

- **Found by** a model that tested the clients. A relay passed `--not-in` for a country that neither of the two epochs before had ruled out.
- **Cause.** An empty list means every country, but the next epoch's union took it for none.
- **Fix.** Under rule version 2 it stays empty until the relay's fresh start.
- **Cost.** After such an epoch a relay passes no `--not-in` for up to 11 more.
- **Tests.** `TableTest.RemembersAnEpochThatRuledOutNoCountry` fails without the fix.
