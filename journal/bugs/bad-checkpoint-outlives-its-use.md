# One run with a made-up checkpoint spoilt later runs with the true one

Status: fixed

- **Found by** a model that tested the clients. They printed relays that nobody had signed, with exit status 0. The last release did not.
- **Cause.** `--checkpoint` also takes a saved state. Its verdict and its list of former committees went unchecked into the default folder, where that list counts as proof of descent.
- **Fix.** With the default state, only the committee and mirrors of that file are taken.
- **Cost.** A state that is given as `--checkpoint` costs one whole download.
- **Tests.** `faults.client_files.a_state_given_as_a_checkpoint_does_not_pass_its_past_on` fails without the fix.
