#include "frozen/format1_tools/salvage.h"

#include "frozen/format1/audit.h"
#include "frozen/format1/upgrade.h"

namespace driftway::format1 {
namespace {

constexpr std::uint8_t kNotarizations = 8;

struct Items {
  Epoch epoch;
  std::uint8_t kind = 0;  // A section's number, kNotarizations, or one that does not matter here.
  View view;
  std::vector<Part> parts;
};

struct AbridgedBlock {
  Block rest;
  std::array<Set, kSectionCount> left_out;  // Earlier records hold these parts.
};

using JournalRecord = std::variant<Items, Block, AbridgedBlock>;

struct Notarization {
  Vote vote;
  Certificate certificate;
};

struct Journals {
  std::map<View, Notarization> notarizations;
  std::map<Digest, Block> blocks;
  std::map<std::uint8_t, Bitmap> slots;  // Of the items, by kind.

  void read(const Archive& store, Epoch epoch, const std::function<void(const Notarization&)>& check) {
    std::map<std::uint8_t, std::map<std::uint32_t, Part>> items;  // The first in each slot counts.
    for (std::uint32_t slot = 0; const auto bytes = store.get({Table::kJournal, epoch, slot}); ++slot) {
      auto record = decode<JournalRecord>(*bytes);
      if (const auto* more = std::get_if<Items>(&record)) {
        for (const Part& part : more->parts) items[more->kind].emplace(part.slot, part);
        slots[more->kind] |= slots_of(more->parts);
        continue;
      }
      auto* abridged = std::get_if<AbridgedBlock>(&record);
      Block& block = abridged != nullptr ? abridged->rest : std::get<Block>(record);
      for (std::uint8_t section = 0; abridged != nullptr && section < kSectionCount; ++section) {
        for (const auto& [its_slot, part] : items[section]) {
          if (abridged->left_out[section].has(its_slot)) block.body[section].push_back(part);
        }
        std::ranges::sort(block.body[section], {}, &Part::slot);
      }
      require(body_matches_header(block), "a journal lacks a part of one of its blocks");
      blocks.emplace(block.header.hash(), block);
    }
    for (const auto& [view, part] : items[kNotarizations]) {
      const auto notarization = decode<Notarization>(part.bytes);
      check(notarization);
      notarizations.emplace(notarization.vote.view, notarization);
    }
  }
};

CommitteeKeys keys_of(const std::vector<Entry>& committee) {
  CommitteeKeys keys(committee.size());
  std::ranges::transform(committee, keys.begin(), &Entry::key);
  return keys;
}

// A node that has just skipped to the open epoch has nothing of the one before.
State newest_state(const Network& network, Survivors& survivors) {
  State state{.closes_at = network.genesis.first_close, .roster = network.genesis.founders};
  for (const Epoch open : survivors.epochs_to_try()) {
    const auto holds_it = [&](const Survivor& survivor) {
      const Archive& store = *survivor.store;
      if (!store.get({Table::kDecision, open - 1}) || !store.get({Table::kState, open})) return false;
      const Statement sealed = check_export(network, export_of(network, store, open - 1)).stored.seal.statement;
      state = store.load_required<State>(Table::kState, open, "state");
      require(state.hash() == sealed.next_state, "the newest state is not the sealed one");
      return true;
    };
    if (open != Epoch{0} && survivors.any(holds_it)) break;
  }
  return state;
}

// As note_keys_that_moved, by the epoch's reports and lists.
void note_signers(Survivors& survivors, Epoch epoch, const Roster& roster, const CommitteeKeys& committee) {
  std::map<const Archive*, Journals> journals;
  std::array<Bitmap, kSectionCount> signers;
  const auto add = [&](const Block& block) {
    for (const SectionNumber section : {kReports, kLists}) signers[section] |= slots_of(block.body[section]);
  };
  survivors.each([&](const Survivor& survivor) {
    if (const auto block = survivor.store->load<Block>(Table::kBlock, epoch)) add(*block);
    Journals& journal = journals[survivor.store];
    journal.read(*survivor.store, epoch, [](const Notarization& /*unused*/) {});
    for (const SectionNumber section : {kReports, kLists}) signers[section] |= journal.slots[section];
    for (const auto& [hash, block] : std::exchange(journal.blocks, {})) add(block);
  });
  for (const SectionNumber section : {kReports, kLists}) {
    for (const std::uint32_t slot : signers[section].members()) {
      if (slot >= (section == kReports ? roster.size() : committee.size())) continue;
      survivors.note_signature(
          section == kReports ? roster[slot].entry.key : committee[slot], epoch,
          [&](const Survivor& survivor) { return !journals[survivor.store].slots[section].has(slot); });
    }
  }
}

void note_keys_that_moved(const Network& network, Survivors& survivors, const State& newest) {
  survivors.note_roster(upgraded(newest.roster));
  for (const Relay& relay : newest.roster) {
    if (relay.last_report) survivors.note_signature(relay.entry.key, *relay.last_report);
  }
  const auto search = [&](const State& state) {
    const CommitteeKeys committee = state.epoch == Epoch{0} ? network.first_committee() : keys_of(state.committee);
    note_signers(survivors, state.epoch, state.roster, committee);
  };
  search(newest);
  for (const Epoch epoch : survivors.earlier_epochs_to_search(newest.epoch)) {
    std::optional<State> state;
    survivors.any(
        [&](const Survivor& one) { return (state = one.store->load<State>(Table::kState, epoch)).has_value(); });
    if (state) search(*state);
  }
}

std::optional<Block> decided_block(const Network& network, const CommitteeKeys& committee, Epoch epoch,
                                   Survivors& survivors) {
  std::optional<Decision> decided;
  std::optional<Block> block;
  survivors.any([&](const Survivor& survivor) {
    const auto decision = survivor.store->load<Decision>(Table::kDecision, epoch);
    if (!decision) return false;
    network.check(committee, *decision);
    decided = decision;
    block = Block{decision->header, survivor.store->load_required<Block>(Table::kBlock, epoch, "block").body};
    return true;
  });
  if (decided && !block)
    survivors.doubt(fmt::format("epoch {} was decided, but no folder holds its block", epoch.value));
  return block;
}

std::optional<Block> highest_notarized_block(const Network& network, const CommitteeKeys& committee, Epoch epoch,
                                             Survivors& survivors) {
  Journals journals;
  survivors.each([&](const Survivor& survivor) {
    journals.read(*survivor.store, epoch, [&](const Notarization& found) {
      require(found.vote.kind == VoteKind::kNotarize, "a journal has another vote in the place of a notarization");
      found.certificate.check(committee, {network.id, Purpose::kVote, epoch}, encode(found.vote));
    });
  });
  if (journals.notarizations.empty()) return std::nullopt;
  const auto block = journals.blocks.find(journals.notarizations.rbegin()->second.vote.block);
  return block == journals.blocks.end() ? std::nullopt : std::optional(block->second);
}

}  // namespace

std::vector<Block> journaled_blocks(const Archive& store, Epoch open) {
  Journals journal;
  journal.read(store, open, [](const Notarization& /*unused*/) {});
  std::vector<Block> blocks;
  blocks.reserve(journal.blocks.size());
  for (auto& [hash, block] : journal.blocks) blocks.push_back(std::move(block));
  return blocks;
}

SealFormat seal_format() { return SealFormat::of<Handover>(); }

Salvage salvage(const Network& network, std::span<const OldFolder> folders, const SalvageOptions& options) {
  auto survivors = Survivors::of<Head>(folders, options, [](const Head& head) { return head.quarantine.has_value(); });
  const State state = newest_state(network, survivors);
  const Epoch open = state.epoch;
  const CommitteeKeys committee = open == Epoch{0} ? network.first_committee() : keys_of(state.committee);
  std::optional<Block> kept = decided_block(network, committee, open, survivors);
  const Epoch first_in_doubt = open + (kept ? 1 : 0);
  if (!kept) kept = highest_notarized_block(network, committee, open, survivors);

  note_keys_that_moved(network, survivors, state);
  survivors.check_none_is_past(open, network.genesis.term_epochs);
  const std::uint32_t term_epochs = network.genesis.term_epochs;
  survivors.check_against_survey({network.id, term_epochs, open - open.value % term_epochs, committee},
                                 entries_of(upgraded(state.roster)), open,
                                 kept.transform([](const Block& block) { return block.header.hash(); }));
  Salvage found{.epoch = open,
                .closes_at = state.closes_at,
                .seats_heard = survivors.check_heard(committee, open, state.roster.size()),
                .last_block = open == Epoch{0} ? network.genesis.predecessor : state.previous_block,
                .roster = upgraded(state.roster)};
  if (kept && (open.value + 1) % network.genesis.term_epochs == 0) {
    survivors.check_heard(network.next_committee(state), open + 1, state.roster.size());
  }
  if (survivors.settle(first_in_doubt)) found.lost_from = first_in_doubt;
  if (kept) {
    require(kept->header.epoch == open && kept->header.previous_block == state.previous_block,
            "the last block does not follow the one before");
    network.check(committee, *kept, state.roster);
    found.kept = encode(*kept);
    found.last_block = kept->header.hash();
    found.roster = upgraded(network.roster_after(state.roster, kept->body, committee.size()));
  }
  name_mirrors(found.roster);
  return found;
}

}  // namespace driftway::format1
