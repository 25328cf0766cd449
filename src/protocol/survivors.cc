#include "protocol/survivors.h"

#include <fmt/ranges.h>

#include "protocol/common/colluders.h"

namespace driftway {

Survivors::Survivors(std::span<const OldFolder> folders, SalvageOptions options) : options_(std::move(options)) {
  for (const OldFolder& folder : folders) {
    const auto head = folder.store->load_required<Head>(Table::kHead, {}, "head");
    Survivor& survivor = all_.emplace_back(Survivor{folder, head.epoch});
    std::set<PublicKey>& keys = head.quarantine ? survivor.keys_in_quarantine : survivor.keys;
    if (head.hosted) keys.insert(head.hosted->begin(), head.hosted->end());
  }
  std::map<const Archive*, std::optional<WallTime>> last_sealed_at;
  each([&](const Survivor& survivor) {
    if (survivor.epoch != Epoch{0}) {
      last_sealed_at[survivor.store] = survivor.store->load<WallTime>(Table::kSealedAt, survivor.epoch - 1);
    }
  });
  for (Survivor& survivor : all_) {
    if (survivor.keys_in_quarantine.empty()) continue;
    options_.tell(fmt::format("{} does not speak for the {} of its keys that are in quarantine", survivor.name,
                              survivor.keys_in_quarantine.size()));
  }
  for (const Survivor& other : std::vector(all_)) {
    const std::string cause = fmt::format("has also run in {}", other.name);
    for (Survivor& survivor : all_) {
      // A folder that is behind may yet be the later one, if it was made after a loss and is catching up.
      const std::optional<WallTime>& theirs = last_sealed_at[other.store];
      if (other.epoch < survivor.epoch && theirs && theirs < last_sealed_at[survivor.store]) continue;
      for (const PublicKey& key : other.keys_in_quarantine) take(survivor, key, cause);
      if (other.epoch <= survivor.epoch) continue;
      for (const PublicKey& key : other.keys) take(survivor, key, cause);
    }
  }
  for (Survivor& survivor : all_) {
    if (survivor.has_lost_commits) silence(survivor, "it may have lost its last writes");
    if (!survivor.owners) continue;
    const auto is_unproven = [&](const PublicKey& key) { return !survivor.owners->contains(key); };
    if (const std::size_t unproven = std::erase_if(survivor.keys, is_unproven); unproven != 0) {
      options_.tell(
          fmt::format("{} does not speak for the {} of its keys that have not signed it. If an earlier release "
                      "wrote it, its operator must run `node --prepare-only` on the original",
                      survivor.name, unproven));
    }
  }
}

void Survivors::silence(Survivor& survivor, std::string_view cause) const {
  survivor.keys.clear();
  options_.tell(fmt::format("{} speaks for no seat: {}", survivor.name, cause));
}

void Survivors::take(Survivor& survivor, const PublicKey& key, std::string_view cause) const {
  if (survivor.keys.erase(key) == 0) return;
  options_.tell(fmt::format("{} stops in epoch {}, and does not speak for key {}, which {}", survivor.name,
                            survivor.epoch.value, to_hex(key), cause));
}

std::vector<Epoch> Survivors::epochs_to_try() const {
  std::set<Epoch> epochs{Epoch{0}};
  for (const Survivor& survivor : all_) {
    if (survivor.epoch != Epoch{0}) epochs.insert({survivor.epoch, survivor.epoch - 1});
  }
  return {epochs.rbegin(), epochs.rend()};
}

// The roster's last reports cover the time before these.
std::vector<Epoch> Survivors::earlier_epochs_to_search(Epoch stalled) const {
  constexpr std::uint32_t kMostEpochs = 48;
  std::vector<Epoch> epochs;
  for (std::uint32_t age = 1; age <= std::min(stalled.value, kMostEpochs); ++age) {
    const auto is_in_question = [&](const Survivor& one) { return one.epoch <= stalled - age && !one.keys.empty(); };
    if (std::ranges::any_of(all_, is_in_question)) epochs.push_back(stalled - age);
  }
  return epochs;
}

bool Survivors::any(const std::function<bool(const Survivor&)>& read) {
  for (Survivor& survivor : all_) {
    try {
      if (read(survivor)) return true;
    } catch (const Invalid& cause) {
      throw Invalid("{}: {}", survivor.name, cause.what());
    } catch (const Error& cause) {
      silence(survivor, cause.what());
    }
  }
  return false;
}

void Survivors::each(const std::function<void(const Survivor&)>& read) {
  any([&](const Survivor& survivor) {
    read(survivor);
    return false;
  });
}

void Survivors::note_signature(const PublicKey& key, Epoch epoch,
                               const std::function<bool(const Survivor&)>& lacks_it) {
  for (Survivor& survivor : all_) {
    if (survivor.epoch > epoch || !survivor.keys.contains(key)) continue;
    if (survivor.epoch == epoch && !(lacks_it && lacks_it(survivor))) continue;
    take(survivor, key, fmt::format("signed something in epoch {} that this folder has no record of", epoch.value));
  }
}

void Survivors::note_roster(const Roster& roster) {
  for (const Relay& relay : roster) {
    if (relay.last_report) note_signature(relay.entry.key, *relay.last_report);
    if (options_.directory == nullptr || options_.directory->lists(relay.entry)) continue;
    const auto listed = options_.directory->by_id.find(relay.id());
    if (listed == options_.directory->by_id.end() || listed->second.key != relay.entry.key) continue;
    if (is_part_of(listed->second.addresses, relay.entry.description.addresses)) continue;  // It has not moved.
    for (Survivor& survivor : all_) take(survivor, relay.entry.key, "the directory lists at another address");
  }
}

void Survivors::take_keys(std::string_view cause, const std::function<std::vector<PublicKey>(const Survivor&)>& of) {
  each([&](const Survivor& survivor) {
    for (const PublicKey& key : of(survivor)) take(all_[&survivor - all_.data()], key, cause);
  });
}

void Survivors::check_against_survey(const Term& term, const std::vector<Entry>& relays, Epoch stalled,
                                     const std::optional<Digest>& kept) {
  OutsideEvidence survey = options_.survey(term, relays);
  for (const auto& [key, endpoint] : survey.running_keys) {
    for (Survivor& survivor : all_) take(survivor, key, "is still running at " + to_string(endpoint));
  }
  std::erase_if(survey.final_blocks, [&](const OutsideEvidence::FinalBlock& shown) {
    return shown.epoch < stalled || (shown.epoch == stalled && kept && shown.hash.value_or(*kept) == kept);
  });
  if (survey.final_blocks.empty()) return;
  const auto newest = std::ranges::max_element(survey.final_blocks, {}, &OutsideEvidence::FinalBlock::epoch);
  last_missing_ = newest->epoch;
  doubt(fmt::format("{} shows that epoch {} is final, but these folders stop in epoch {} without that block",
                    newest->shown_by, newest->epoch.value, stalled.value));
}

// Colluders may hand in folders from before the last blocks, so the others alone must meet every quorum.
std::size_t Survivors::check_heard(const CommitteeKeys& committee, Epoch epoch, std::size_t roster_size) {
  std::set<PublicKey> heard;
  for (const Survivor& survivor : all_) {
    std::vector<PublicKey> its;
    std::ranges::copy_if(committee, std::back_inserter(its),
                         [&](const PublicKey& key) { return survivor.keys.contains(key); });
    if (its.empty()) continue;
    options_.tell(fmt::format("{} speaks for {} of the seats of epoch {}", survivor.name, its.size(), epoch.value));
    heard.insert(its.begin(), its.end());
  }
  const std::size_t seats = heard.size();
  const Thresholds thresholds{committee.size()};
  const std::size_t colluding = most_colluding_seats(thresholds, std::max(roster_size, committee.size()));
  const std::size_t needed = committee.size() - thresholds.quorum() + 1 + colluding;
  if (seats < needed) {
    doubt(fmt::format(
        "these stores hold {} seats of the committee of epoch {}, and it takes {} to rule out a block that they have "
        "not seen",
        seats, epoch.value, needed));
  }
  return seats;
}

// A node that is catching up stores each term's last seal before its head moves.
void Survivors::check_none_is_past(Epoch stalled, std::uint32_t term_epochs) {
  each([&](const Survivor& survivor) {
    Epoch unsealed = survivor.epoch;
    const Epoch from = std::max(unsealed, stalled);
    for (Epoch last = from + (term_epochs - 1 - from.value % term_epochs); survivor.store->get({Table::kSeal, last});
         last = last + term_epochs) {
      unsealed = last + 1;
    }
    if (unsealed <= stalled) return;
    doubt(fmt::format("{} shows that epoch {} was sealed, but no folder holds the state that followed", survivor.name,
                      unsealed.value - 1));
  });
}

bool Survivors::settle(Epoch first_in_doubt) const {
  if (doubts_.empty()) return false;
  if (options_.accept_loss_from != first_in_doubt || options_.accept_loss_through < last_missing_) {
    throw Error(
        "{0}. Add more folders. If there are no more, --accept-loss-from {1} {2}goes on without whatever was sealed "
        "from epoch {1} on: its saved reports, roster changes and standing",
        fmt::join(doubts_, "; "), first_in_doubt.value,
        last_missing_ ? fmt::format("--accept-loss-through {} ", last_missing_->value) : "");
  }
  for (const std::string& cause : doubts_) options_.tell(cause);
  return true;
}

}  // namespace driftway
