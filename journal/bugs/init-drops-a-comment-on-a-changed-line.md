# `init` drops the comment at the end of a line that it changes

Status: fixed

- **Found by** a model that read the code.
- **Cause.** It replaced the value's whole lines.
- **Fix.** It keeps what follows the value on its last line.
- **Test.** `test_a_changed_line_keeps_its_comment` in `tests/operator/fleet_test.py`.
