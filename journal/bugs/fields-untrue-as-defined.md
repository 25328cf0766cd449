# The manual defined `contradicted` and `basis` wrongly

Status: fixed

- **Found by** a model that attacked rule version 2. A line of 50 ms was `contradicted`, as was a relay whose own report was slow. A newcomer's `basis` followed its witnesses' proof, not their distance.
- **Cause.** The rule is as intended: a longer line would excuse any host, and a witness is only as good as its own proof. The manual left that out.
- **Fix.** It now says so. No code changed, so there is no new test.
