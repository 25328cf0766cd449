# An empty option passed for an absent one, and `0256` was octal

Status: fixed

- **Found by** two models that tested the operator's tools. `genesis --directory ""` skipped the check, and `--seats 0256` made 174 seats.
- **Fix.** Every option of every command refuses an empty value, and the operators' numbers are decimal.
- **Test.** `test_genesis_reads_numbers_in_decimal_and_refuses_an_empty_option` in `operator.options_test`.
