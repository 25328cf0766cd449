# An epoch of format 1 whose verdict was damaged spread without it

Status: fixed

- **Found by** a model that tested the new `inherit`.
- **Cause.** A damaged value was taken for a missing one, and a copy of format 1 needs no verdict. So it counted as whole, and nobody asked for a better one.
- **Fix.** `inherit` leaves such an epoch out, as it does a damaged one of format 2.
- **Mended again.** A copy that [never had its verdict](format-1-blocks-stay-in-old-folders.md), or whose sender left it out, still counted as whole, since refusing it would keep its reports from spreading. It now counts as both held and lacking. Its node takes a better copy from any peer that has one, and no node drops a better copy on its word.
- **Test.** `test_an_epoch_whose_verdict_is_damaged_is_left_for_other_folders_to_supply`, `test_a_copy_without_its_verdict_gets_it_from_another_node`.
