# A study rejected true claims on Atlas data that did not say what we took it for

Status: open

- **Found by** a model, for probes at a country's centre. The rest came from reading Atlas's pages on results, probes and tags, samples of its anchors' list, and the source of its `ping`.
- **How it showed.** One trusted probe may accuse, so each row below could get a true claim `rejected`.

| Field | We took it for | It can be |
|---|---|---|
| `geometry` | Where the host says that the probe is | A country's centre, a GeoIP guess, a place that Atlas disputes, or 0,0. Only `tags` shows the first three. Atlas's pages that we could read do not define those tags, so their meaning is that which other public tools give them. |
| `geometry` | Its place at the time of the ping | Its place on the day of the list. A result's `from` shows that it was in another network. |
| An anchor's `id` | Its probe's number, if `probe` is null | Another probe's number |
| `address_v4`, `address_v6` | Where the probe answers | A NAT's, a private one, or the last of a probe that is disconnected or disabled |
| `dst_name` | One host | Whatever each probe's resolver gave |
| `rtt` | The target's reply | That of a box on the probe's own link, as `ttl` shows, also if `from` is empty |
| `min` | The quickest reply | A duplicate's |
| `x` | The target's silence | The probe's broken IPv6 |

- **Cost.** Probes with a guessed town are no longer witnesses: one public study counts about a quarter of the fixed-line probes as tagged. A probe behind a NAT is no longer judged by pings to its router. A name that few probes are rightly sent elsewhere for is judged at its usual address, with a notice.
- **Left.** Nothing in the files shows a probe that moved within one provider's network, or a box that answers from a few hops away. Only the bounds on misplaced probes cover those. The share of a fifth is a guess, and no real results were at hand.
- **Tests.** `Study.Atlas`: `test_a_place_that_atlas_does_not_vouch_for_rejects_no_true_claim`, `test_a_result_that_did_not_go_from_the_listed_place_to_the_target_rejects_no_true_claim` and the two after it. `AtlasProbes.ThatAreGoneOrBehindANatKeepNoAddress`.

## Open again

What is left gives a wrong `rejected`. `test_probes_that_have_moved_within_their_network_reject_no_true_claim` is the expected failure, with three such probes. Nothing was tried for it, and no study has yet read real results.
