# A directory that lagged held up a join that the others listed

Status: fixed

- **Known from** the project's own records. The admission test had been eased to wait for a leader that listed the relay, and for an epoch more.
- **Cause.** A node dropped a request that its own directory lacked, and peers offer each only once.
- **Fix.** It sets such requests aside, and takes them up when its directory changes, or as a leader when f + 1 lists name them.
- **Cost.** At most 64 links' worth of `most_changes` requests in memory, under 9 MB.
- **Tests.** `Membership.ALeaderWhoseDirectoryLagsAdmitsARelayThatTheOthersList` and `MembersThatListARelayAfterItsRequestAdmitItInThatEpoch` fail without it. `FDirectoriesCannotAdmitARelayAndAQuorumOfThemDoes` has lost both waits.
