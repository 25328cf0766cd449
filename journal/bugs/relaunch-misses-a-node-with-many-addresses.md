# `relaunch` took most keys of a running node for stopped, if it had many addresses

Status: fixed

- **Found by** a model, by reading. With a real node at 120 addresses, a copy of its folder spoke for 104 seats that could still vote.
- **Cause.** All addresses are asked at once, and a node takes 16 links from one source.
- **Fix.** A peer port that hangs up without a greeting is dialled again, for 10 s.
- **Cost.** Those 10 s, where another network runs at an old port. Nodes of format 1 give no such greeting, and are still asked only once over HTTP, which takes 32 links.
- **Test.** `faults.relaunch.a_node_with_many_addresses_is_seen_to_run_for_all_its_keys`.
