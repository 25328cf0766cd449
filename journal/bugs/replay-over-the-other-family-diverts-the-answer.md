# A copy of a question to the other family steals its answer

Status: fixed

- **Found by** a model, on real nodes. An asker with broken IPv6 got no answer to 576 questions.
- **Cause.** Both families shared one record of answered nonces, and the asker took an answer over either.
- **Fix.** A nonce is answered once on each family, and counts only on the one on which it was asked.
- **Cost.** Such copies can take half of a partner's 128 answers, which leaves two whole rounds of probing.
- **Test.** `BrokenIpv6.ACopyOfAQuestionOverTheOtherFamilyNeitherStealsItsAnswerNorStandsForIt`.
