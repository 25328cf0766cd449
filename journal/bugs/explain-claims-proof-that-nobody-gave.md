# The page and `explain` told of a proof that no witness gave

Status: fixed

- **Found by** a model that used the page as a new user would.
- **Cause.** One sentence served every `supported` relay, also a lone founder with no witness within 7,000 km.
- **Fix.** A relay whose own witnesses leave far places open is said to be verified with its group, and no distance or margin is stated that nobody backs.
- **Test.** `AccountWords.ALoneFounderIsNotSaidToBeProved`.
