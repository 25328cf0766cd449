# A new client with a checkpoint of some weeks ago could not finish at 32 kbit/s

Status: fixed

- **Found by** a model that tested real nodes. With 256 seats and 29 handovers the first file had 1,013 KB, which takes 253 s. Each try ended at 240.
- **Cause.** The deadline was sized for the table alone, and a refresh keeps nothing of a file that it breaks off.
- **Fix.** At the deadline, a client with no verdict lets a download end if its stated size and its rate so far say that one more refresh's time is enough. Each file gets that once, out of the allowance that [junk](junk-uses-up-a-slow-line.md) draws on.
- **Cost.** A liar can draw out a refresh in which no honest mirror has answered, up to the same bound as with junk. A mirror that states no size gets no more time.
- **Tests.** `RefreshTest.LetsAFileEndThatIsOverHalfThereAtTheDeadlineButNoJunkThatSeemsToBe`.
