# Studies refuse what `history round-trips` writes

Status: fixed

- **Found by** a model. `judge` stopped at the first pair with no answer.
- **Cause.** The one wrote an empty cell, and the other took only `-1` or `*`.
- **Mended.** An empty time is no answer if the row goes on to that export's last column. So a row that is cut short is still refused.
- **Test.** `Study.Atlas`: `test_the_round_trips_of_a_nodes_history_are_read_with_their_unanswered_rows`.
