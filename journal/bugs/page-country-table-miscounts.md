# The page's table of countries ignored the chip, and counted only what a search found

Status: fixed

- **Found by** a model that used the page as a new user would.
- **Cause.** The table was made from the search's matches.
- **Fix.** It lists the countries of what is shown, each with all its relays. `country=de` is read as DE.
- **Test.** In `operator.page_test`, in Chromium: "a country is found by its other names, and counted whole".
