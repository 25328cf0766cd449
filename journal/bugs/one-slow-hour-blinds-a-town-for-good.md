# Two delayed answers in one hour blinded a witness for as long as it had its seat

Status: fixed

- **Found by a model.** 375 far newcomers were verified in Johannesburg, and its 20 honest witnesses were then refused.
- **Cause.** A new pair is held to what the town was like when the witness got its seat. Escorts could raise that to 255 ms.
- **Fix.** It excuses at most 30 ms of a newcomer, and is at most 45 ms over the middle neighbour.
- **Cost.** A route within a town that has always been over 60 ms slower can make objectors.
- **Test.** `FaultsAdmitNobody.ThatEscortsFeignInTheHourWhenTheHonestGetSeats`
