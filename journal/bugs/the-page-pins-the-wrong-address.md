# The page put an earlier answer's epoch into a new address

Status: fixed

- **Found by** a model, as the page's test across a restart failed about once in twenty moves on busy cores.
- **What happened.** A reader went to another epoch just as a relay's evidence came. The page then showed the epoch of that evidence, and not the one asked for.
- **Cause.** The page adds the epoch to a relay's address once it has the answer. It learnt of a move only by the event, which comes a moment after the address has changed.
- **Fix.** It adds the epoch only to the address that asked.
- **Test.** "an answer that comes just as the reader moves on leaves the new address alone", in `operator.page_test`.
