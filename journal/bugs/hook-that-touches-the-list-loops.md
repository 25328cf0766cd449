# A hook with `chmod` ran four times a second

Status: fixed

- **Found by** a model that tried to break the mends as a user.
- **Cause.** `--follow` took any change of the file's times for a change of the list, wrote it again, and so ran the hook again. Two followers of one file did the same to each other, without a word.
- **Fix.** It compares the content. It says when another program has changed that, and restores it at most every 10 s.
- **Test.** `faults.choice.a_hook_that_touches_the_file_is_not_run_again_and_again`.
