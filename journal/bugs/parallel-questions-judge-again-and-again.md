# Parallel questions cost a judging each, even after their senders had hung up

Status: fixed

- **Found by** a model that tested real nodes. 80 requests about 10 epochs took about 90 judgings. They now take 4.
- **Cause.** Waiting requests polled every 20 ms, with no queue, deadline or notice of a hang-up.
- **Fix.** A `Worker` queues jobs by name, gives each result to all who wait, wakes their listeners, and drops a job that nobody holds. Previews and old schedules share the accounts' shelf, so their memory is within its bound. A preview that failed is not cached.
- **Tests.** `ExplainTest.ParallelQuestionsCostOneJudgingAnEpochAndNoneIfTheirSendersHaveGone` and the two after it, and `HttpServerTest.LetsGoOfAWaitingRequestWhenItsClientHangsUp`
