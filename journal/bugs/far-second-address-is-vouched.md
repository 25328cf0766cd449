# A second address 1,550 km away is offered as verified

Status: fixed

- **Found by** a model that tested the verdict. On real nodes, a relay in St. Louis was offered with an IPv6 address in Montreal.
- **Cause.** With no near backer, every witness that was not late counted as one.
- **Fix.** The second family must be proven by the vote of the witnesses who timed it. A relay with no proof of its own, or one that is carried over, is offered on one address only.
- **Tests.** `SecondAddress.IsNotVouchedForUnlessItsOwnWitnessesProveIt`. It fails under version 1, and the script that found it now passes.
