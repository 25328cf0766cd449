# Far newcomers were verified where a town's witnesses are homes

Status: fixed

- **Found by** a model that attacked rule version 2. 20 from 1,020 km away passed before witnesses on 6 ms lines.
- **Cause.** Each end of a pair was credited with both lines.
- **Fix.** Half of the least line among a witness's gauges is taken off its own.
- **Cost.** Newcomers there get a wider `within_km`. **Test.** `Line.OfTwoHomesIsNotCreditedToEachOfThem`.
