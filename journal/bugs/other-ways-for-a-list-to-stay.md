# A list stayed in force in four more ways

Status: fixed

Found by a model that did not build [the follower's hold on Tor](../owned-tor.md).

| Way | Fix | Test |
|---|---|---|
| A printed torrc had the list, with its expiry in a comment that Tor does not read. | It closes the hop too. That deleted the naming of relays by address. | `faults.choice.a_printed_torrc_allows_no_relay_and_says_why` |
| `--control` named an address that then became unreachable, and the follower was killed. Tor never saw the connection close, and still carried streams 45 s later, past the expiry. | Only a socket or loopback is taken. | `faults.choice.a_follower_takes_no_tor_beyond_a_line_that_could_break` |
| Tor was reloaded with another follower's fragment for the same hop. The first follower put its own list back. | Marks begin alike, and a follower that sees another's lets go. | `faults.tor.a_follower_gives_way_once_tor_reads_anothers_fragment_for_its_hop` |
| A relay left a list of middles, but circuits of four hops that had it third stayed open. | Every middle hop is looked at. | `faults.tor.a_circuit_ends_when_its_third_hop_of_four_leaves_the_middle_list` |

- **Why printing still exits with 0.** A script that replaces its file only after a success would otherwise keep the last list of 0.4.0 for good.
- **Not built.** Tor could be asked for an event each second, so that its kernel gives up a broken line. That takes about 15 minutes, in which the list may have expired.
- **Left.** [A tunnel from loopback to another machine](a-broken-tunnel-keeps-tors-list.md) is an open bug.
