# The page's search missed countries by name, and found Romania for Oman

Status: fixed

- **Found by** a model that used the page as a new user would.
- **Cause.** It knew only the browser's name of each country that had relays, and matched inside words.
- **Fix.** It knows ISO 3166's names and codes too, matches whole names among all countries, and says when it knows no such country.
- **Test.** In `operator.page_test`, in Chromium: "a country is found by its other names, and counted whole".
