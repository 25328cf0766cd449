#include "protocol/moved_keys.h"

#include "protocol/common/items.h"
#include "protocol/epoch/held_tickets.h"
#include "protocol/epoch/journal.h"

namespace driftway {
namespace {

// Who signed which promises in one epoch. A node has each of its own on disk before it sends it.
class Signers {
 public:
  void add(const Block& block) {
    for (const Section section : {Section::kReports, Section::kLists, Section::kNonces}) {
      slots_[Topic::of(section)] |= slots_of(block.body[section]);
    }
  }
  void add(const Vote& vote, const Certificate& certificate) { slots_[Topic::of(vote)] |= certificate.seats; }
  void add(const Decision& decision) {
    add({VoteKind::kFinalize, decision.view, decision.header.hash()}, decision.certificate);
  }
  void add(const JournalContents& journal) {
    for (const Block& block : journal.blocks) add(block);
    for (const auto& [topic, items] : journal.items.topics()) {
      if (is_by_relays(topic) || topic.kind == Kind::kList || topic.holds_votes()) slots_[topic] |= items.held;
      if (topic.kind != Kind::kNotarization && topic.kind != Kind::kNullification) continue;
      for (const Part& item : journal.items.copy(topic, items.held)) {
        const auto certified = decode<CertifiedVote>(item.bytes);
        add(certified.vote, certified.certificate);
      }
    }
  }

  // `journals` has what each folder that stopped in the epoch holds of it.
  void tell(Survivors& survivors, const State& state, const std::map<const Archive*, Signers>& journals) const {
    for (const auto& signed_in : slots_) {
      const Topic topic = signed_in.first;
      for (const std::uint32_t slot : signed_in.second.members()) {
        // As slots of tickets, the seats come first, then the roster, and then the seats' replacements.
        std::size_t place = slot;
        if (topic.kind == Kind::kNonce) {
          if (slot < ticket_slots(state) + state.committee.size()) place %= ticket_slots(state);
        } else if (is_by_relays(topic)) {
          place += state.committee.size();
        }
        if (place >= (is_by_relays(topic) ? ticket_slots(state) : state.committee.size())) continue;
        const PublicKey& key = key_in_slot(state, static_cast<std::uint32_t>(place));
        survivors.note_signature(key, state.epoch, [&](const Survivor& survivor) {
          return journals.contains(survivor.store) && !journals.at(survivor.store).has(topic, slot);
        });
      }
    }
  }

  static Signers of_items(const Pool& items) {
    Signers signers;
    for (const auto& [topic, slots] : items.topics()) signers.slots_[topic] = slots.held;
    return signers;
  }

 private:
  static bool is_by_relays(Topic topic) { return topic.kind == Kind::kReport || topic.kind == Kind::kNonce; }
  bool has(Topic topic, std::uint32_t slot) const { return slots_.contains(topic) && slots_.at(topic).has(slot); }

  std::map<Topic, Bitmap> slots_;
};

void note_signers(Survivors& survivors, const State& state) {
  Signers signers;
  std::map<const Archive*, Signers> journals;
  bool has_block = false;
  survivors.each([&](const Survivor& survivor) {
    if (const auto decision = survivor.store->load<Decision>(Table::kDecision, state.epoch)) signers.add(*decision);
    if (survivor.epoch != state.epoch) return;
    const JournalContents journal = read_journal(*survivor.store, state.epoch);
    signers.add(journal);
    journals.emplace(survivor.store, Signers::of_items(journal.items));
  });
  survivors.each([&](const Survivor& survivor) {
    const auto block = has_block ? std::nullopt : survivor.store->load<Block>(Table::kBlock, state.epoch);
    if (block) signers.add(*block);
    has_block |= block.has_value();
  });
  signers.tell(survivors, state, journals);
}

}  // namespace

void note_keys_that_moved(Survivors& survivors, const State& newest) {
  survivors.note_roster(newest.roster);
  survivors.take_keys("the log has given to another store", [&](const Survivor& survivor) {
    std::vector<PublicKey> lost;
    for (const auto& [key, ticket] : named_tickets(newest, survivor.keys)) {
      if (!holds_ticket(*survivor.store, key, ticket)) lost.push_back(key);
    }
    return lost;
  });
  note_signers(survivors, newest);
  for (const Epoch epoch : survivors.earlier_epochs_to_search(newest.epoch)) {
    std::optional<State> state;
    survivors.any(
        [&](const Survivor& each) { return (state = each.store->load<State>(Table::kState, epoch)).has_value(); });
    if (state && state->rules >= kOldestRules) note_signers(survivors, *state);
  }
}

}  // namespace driftway
