# The page and `explain` contradicted their own findings

Status: fixed

- **Found by** a model that used the page as a new user would.
- **Cause.** They showed only the witness's time, though the slower report counts. They also called a weighted vote agreement, left the half witness out of the score, gave a centre to estimates of 19,000 km, skipped epochs in a history without a word, rounded differently, and cut long ids.
- **Fix.** Both reports are shown, and the words say what the rule does. An estimate of over 10,000 km is not shown.
- **Test.** In `operator.page_test`, in Chromium: "rationed evidence comes with both reports, its gaps and no vast estimate". Also `AccountWords.APairIsQuotedAtBothItsReportsAndAVastEstimateNotAtAll`. The rounding, the cut ids and the gaps in `explain` have none.
