# The page showed answers that were over, or that were to another question

Status: fixed

- **Found by** a model that used the page in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| A relay's timeline said "This node is behind" after the stall had ended. A failed preview stayed failed. | Following the node was an option, and the timeline had it off so as not to disturb the reader. | Every part follows the node, unless it is about one sealed epoch. |
| After Back, "Australia" stood over Germany's "No alarm". | The view was kept whole, with what had been typed into its form. | Only the answer is kept. It is made together with its question in words, and the form is always made from the address. |
| Each epoch closed lists and groups, and dropped the scroll and the focus. | A new answer replaced the elements. | `redraw` carries those over. A group is known by its members, since its number changes. |
| The last epoch's alarm was "new in this epoch". | The notice was drawn only when its request returned. | It is drawn again when the epoch changes. |
| A date in To alone gave 2 lost where the day lost 86. | `history/changes` compared the day's last two verdicts. | It compares the day's ends. |
| A mistyped relay said "The page will try again". | A 404 counted as a failure to ask. | It is told as an answer, and asked again only after news. |
| A click off the globe previewed Siberia. | The projection's inverse wraps around. | The spot must project back onto the click. |
| A country with no relays was labelled "1 relay". | The label was the scale's floor. | It says "No relays". |

A relay's timeline now also links to what else changed, and the overview fits 320 px.

- **Tests.** `web/test/questions.ts`, in `operator.history_test`. `HistoryRoutes.ADateAloneGivesTheChangesOfThatWholeDay`.
