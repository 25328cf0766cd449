# `fetch --not-in` offered a relay that was in that country

Status: fixed

- **Found by** a model that tested the clients, on real nodes. A relay at Shaybah, in Saudi Arabia, claimed Liwa, and had `AE` alone as its `countries`. Three honest relays beside it were `other-country`.
- **Cause.** A region's countries were those of its towns, and Saudi Arabia has none near.
- **Fix.** Under version 2 of the rules the search also covers each country's borders where it has no town, and its unmapped islands. A region that holds one country's towns and another's empty land holds some of the border.
- **Cost.** The map's borders also run down the middle of narrow seas, so some coastal towns list a neighbour more, such as `AX` for Stockholm. In four families of the arena, on eight seeds, no figure moved by more than 0.1. A process takes about 70 ms more for its first verdict.
- **Limit.** A coast with no town, over 160 km of sea from its neighbour, has no such border.
- **Test.** `Countries.IncludeOneThatHasNoTownInTheRegion`. The script that found it now passes.
