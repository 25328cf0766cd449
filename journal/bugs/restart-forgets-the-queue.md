# A restarted member forgets the order of the queue of changes

Status: fixed

- **Found by** a model that tested the operator's tools, on real nodes. After the members had restarted one by one, later joiners were enrolled ahead of earlier ones.
- **Cause.** Each request's age was only in memory.
- **Fix.** The ages are stored with each seal that changes them. A node that did not watch the whole epoch keeps those of requests that it has not seen.
- **Test.** `Membership.RestartsKeepTheOrderOfTheQueue`, and the script that found it.
