# Members whose new addresses were not yet listed decided nothing

Status: fixed

- **Found by** a model that tested the operator's tools. All were up, linked and voting, and still answered at their old addresses.
- **Cause.** A node ignored a proof of keys that named an endpoint which its settings lacked, so none knew the members that dialled it.
- **Fix.** It also takes the endpoints at which the log has its keys.
- **Tests.** `PeersTest.ANodeThatAwaitsANewAddressKnowsAMemberThatDialsTheOldOne`. The script that found it passes.
