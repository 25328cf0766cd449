// A log written by one party that holds every key, for tests of what may be in a log and of those who read one.
#pragma once

#include <set>

#include "log/memory_archive.h"
#include "log/restarting.h"
#include "tests/roster/founders.h"

namespace driftway::testing {

inline Bitmap first_slots(std::size_t count) {
  Bitmap slots;
  for (std::uint32_t slot = 0; slot < count; ++slot) slots.add(slot);
  return slots;
}

class Chain {
 public:
  explicit Chain(Genesis genesis, RuleBook rules = RuleBook::released())
      : network(std::make_shared<const Network>(std::move(genesis), std::move(rules))),
        context(std::make_shared<const Context>(network, first_state(network->genesis))) {
    for (std::uint32_t number = 0; number < network->genesis.founders.size() + 10; ++number) {
      const SecretKey key = key_of(number);
      keys_.emplace(key.public_key(), key);
    }
    archive.commit(
        std::array{write_of(Table::kCommittee, {}, context->keys), write_of(Table::kState, {}, context->state)});
  }

  const SecretKey& seat_key(std::uint32_t seat) const { return keys_.at(context->keys[seat]); }

  template <typename Value>
  Part sign(const SecretKey& key, Purpose purpose, std::uint32_t slot, const Value& value) const {
    return {slot, encode(Signed<Value>::by(key, context->scope(purpose), value))};
  }

  Part report(std::uint32_t relay, Microseconds time = Microseconds{900}, RuleVersion rules = {1}) const {
    const std::vector round_trips(context->schedule.partners_of({relay}).size(), RoundTrip::of(time));
    return sign(keys_.at(context->state.roster[relay].entry.key), Purpose::kReport, relay,
                Report{context->epoch(), {relay}, rules, round_trips});
  }

  Part change(const SecretKey& key, const Change& request) const {
    return sign(key, Purpose::kChange, change_slot(*context, request.id()), request);
  }

  // Every relay reports, and `edit(seat, list)` may alter each list before it is signed.
  Body body(const std::function<void(std::uint32_t, List&)>& edit = {}) const {
    Body made;
    const auto relays = static_cast<std::uint32_t>(context->state.roster.size());
    for (std::uint32_t relay = 0; context->takes_reports() && relay < relays; ++relay) {
      made[Section::kReports].push_back(report(relay));
    }
    for (std::uint32_t seat = 0; seat < context->thresholds.quorum(); ++seat) {
      List list{context->state.closes_at, slots_of(made[Section::kReports]), {}, first_slots(relays), relays};
      list.has_short_tags = context->has_short_tags();
      if (edit) edit(seat, list);
      if (context->has_old_form() && !list.listings) list.listings.emplace();
      made[Section::kLists].push_back(sign(seat_key(seat), Purpose::kList, seat, list));
    }
    Random random(context->state_hash, "dealings");
    for (std::uint32_t seat = 0; seat < context->sharing.threshold; ++seat) {
      made[Section::kDealings].push_back(
          sign(seat_key(seat), Purpose::kDealing, seat, deal(context->sharing, {seat}, random)));
    }
    return made;
  }

  // The same with `changes`, which the first `seats` lists name.
  Body body_with(std::vector<Part> changes, std::uint32_t seats = kMostSeats,
                 const std::function<void(std::uint32_t, List&)>& edit = {}) const {
    std::ranges::sort(changes, {}, &Part::slot);
    std::vector<ChangeName> names;
    std::set<Digest> listings;
    for (const Part& part : changes) {
      const auto request = body_of<Change>(part.bytes);
      names.push_back(name_of(*context, request));
      if (const auto needed = listing_needed(request, context->state.roster)) listings.insert(*needed);
    }
    Body made = body([&](std::uint32_t seat, List& list) {
      if (seat < seats) list.changes = names;
      if (seat < seats && context->has_old_form()) list.listings.emplace(listings.begin(), listings.end());
      if (edit) edit(seat, list);
    });
    made[Section::kChanges] = std::move(changes);
    return made;
  }

  template <typename Value>
  Certificate certify(Purpose purpose, const Value& value) const {
    Certificate certificate{first_slots(context->thresholds.quorum())};
    for (const std::uint32_t seat : certificate.seats.members()) {
      certificate.signatures.push_back(seat_key(seat).sign(context->scope(purpose), encode(value)));
    }
    return certificate;
  }

  // Finalizes and seals the epoch, stores it as a node does, and opens the next.
  Outcome close(Body final_body) {
    const Epoch epoch = context->epoch();
    const Block block = make_block(*context, std::move(final_body));
    check_block(*context, block);
    const EncryptedShares sum = summed_dealings(block.body);
    Openings openings{context->sharing.recipients};
    for (std::uint32_t seat = 0; seat < context->sharing.threshold; ++seat) {
      openings.shares.push_back({{seat}, open_share(context->sharing, sum, {seat}, seat_key(seat))});
    }
    Outcome outcome = conclude(*context, block.header, rule_on(*context, block), checked_beacon(block, openings));
    const Vote vote{VoteKind::kFinalize, {}, block.header.hash()};
    if (outcome.statement.complete) last_complete_ = epoch;
    std::vector writes{
        write_of(Table::kBlock, epoch, block),
        write_of(Table::kDecision, epoch, Decision{block.header, vote.view, certify(Purpose::kVote, vote)}),
        write_of(Table::kOpenings, epoch, openings),
        write_of(Table::kSeal, epoch, Seal{outcome.statement, certify(Purpose::kStatement, outcome.statement.hash())}),
        Write{{Table::kVerdict, epoch}, outcome.verdict},
        write_of(Table::kState, epoch + 1, outcome.next),
        write_of(Table::kHead, {}, Head{network->id, epoch + 1, last_complete_})};
    if (network->genesis.ends_term(epoch)) {
      writes.push_back(write_of(Table::kCommittee, epoch + 1, keys_of(outcome.next.committee)));
    }
    archive.commit(writes);
    context = std::make_shared<const Context>(network, outcome.next);
    return outcome;
  }
  Outcome close() { return close(body()); }

  // Replaces the open epoch's committee, by the word of the first `endorsers` of its electorate, as a node stores that.
  RestartProof restart(std::optional<std::size_t> endorsers = {}) {
    const Electorate& electorate = context->electorate;
    const Bitmap signers = first_slots(endorsers.value_or(electorate.keys.size()));
    const RestartRecord record = propose_restart(archive, network->genesis, signers, {});
    std::vector<Signature> signatures;
    for (const std::uint32_t signer : signers.members()) {
      const SecretKey& key = keys_.at(electorate.keys[signer]);
      signatures.push_back(key.sign(endorsement_scope(network->id, record), encode(record.hash())));
    }
    RestartProof proof = RestartProof::of(
        {record, signers, Aggregate::of(signatures, electorate.keys, signers, record.hash())},
        archive.load<Seal>(Table::kSeal, record.base).value(),
        archive.load<CommitteeKeys>(Table::kCommittee, network->genesis.term_start(record.base)).value(),
        archive.load<State>(Table::kState, record.base + 1).value());
    Gaps gaps = Gaps::of(archive);
    gaps.add(record);
    const Epoch first = record.first_epoch();
    context = std::make_shared<const Context>(network, state_after(record, context->state));
    archive.commit(std::array{write_of(Table::kRestart, {}, gaps), write_of(Table::kRestart, first, proof),
                              write_of(Table::kCommittee, first, context->keys),
                              write_of(Table::kState, first, context->state),
                              write_of(Table::kHead, {}, Head{network->id, first, last_complete_})});
    return proof;
  }

  std::shared_ptr<const Network> network;
  std::shared_ptr<const Context> context;
  MemoryArchive archive;

 private:
  std::map<PublicKey, SecretKey> keys_;
  std::optional<Epoch> last_complete_;
};

}  // namespace driftway::testing
