# One message that a webhook or hook refused kept back every later alert

Status: fixed

- **Found by** a model, with a mock chat service that takes texts of up to 4,096 letters.
- **How it showed.** A message about 110 relays got 400, and was posted again for ever. The death of another machine was never posted. A hook that exits with 1 for one kind of event did the same.
- **Cause.** Each channel got its messages strictly in order, and every failure was taken for an outage.
- **Fix.** `watch::Rounds` gives each owed message a turn in each round, and offers a short form after the whole has failed. A message that is overtaken is kept, the later ones say so, and it is marked as late.
- **Not chosen.** To sort failures by status code: a hook has none, and a server may answer 500 or hang for one message. To drop a message after some tries: an outage would lose it.
- **Cost.** If an outage ends in the middle of a round, a message can come late, or in both forms.
- **Tests.** `RoundsTest.*`, `faults.watch.a_refused_message_holds_up_no_later_one_and_is_not_lost`.
