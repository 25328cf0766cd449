# The oldest Atlas results are refused

Status: fixed

- **Found by** a model. One result of the first firmware had its whole file refused.
- **Cause.** That firmware put numbers in quotes.
- **Mended.** A string that holds a number is read as one.
- **Test.** `Study.Atlas`: `test_the_first_firmwares_numbers_may_be_in_quotes`.
