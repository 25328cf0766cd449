# The directory's maintainer is a trusted authority

Status: fixed

- **Found by** a model, by reading. Whoever signs or supplies the directory can unlist honest relays, put its own keys under their ids, or list over 15% of its own.
- **Cause.** A node follows one source. Only the maintainer checks requests and Tor's list, and an edition carries neither.
- **Why a follower cannot tell.** Take two worlds. In one, 2,000 volunteers join and 2,000 others go offline. In the other, the maintainer adds 2,000 relays of its own and leaves out 2,000 honest ones, whose Tors it says have stopped while their nodes run on. The editions and all probes are the same in both, and the first must be followed.
  Endorsements in the edition would not help, since the maintainer can endorse its own relays, and a missing row has none to check. A limit on the rate of change would only delay both worlds alike. So a node needs a second source.
- **Tried, and undone.** [A follower that pins each id's first key](../directory/pinned-keys-and-slow-editions.patch), and lets an edition add and remove only 1/240 of the relays. The expected failure then passed. With 9,000 relays and hourly editions:

  | The maintainer | Without | With | On a new node |
  |---|---|---|---|
  | Lists over 15% of its own | 1 hour | 37 hours | At once |
  | Lists over a third | 1 hour | 81 hours | At once |
  | Unlists a country of 30 | 1 hour | 1 hour | At once |
  | Rightly bans 15% | 1 hour | 40 hours | At once |
  | Rightly replaces a lost or stolen key | 1 hour | Never | At once |

  So it delays the attack as much as the defence, and makes old and new nodes disagree. A key that the old one has not signed for already starts without standing.
- **Mended in part.** A Tor relay has one already: its own consensus. [The manual](../../docs/directory.md#trust-no-maintainer) now has a node make its own editions from that, with requests from sites that it need not trust. It takes no new code.
  `faults.directory_feed.a_node_that_makes_its_own_editions_is_not_swayed_by_a_site_of_requests` shows it, and passes on the last release too.
- **Fix.** A node follows [several maintainers](../several-maintainers.md), and lists what most of them do. One that names a single maintainer still trusts it, as the two worlds above show that it must. A second reader agreed: that is a setting against the manual, and no code can mend it.
- **Test.** `faults.maintainers.one_hostile_of_three_changes_nothing_and_two_who_agree_do`, and `Majority.OneHostileOrAbsentMaintainerOfThreeChangesNothing`.
