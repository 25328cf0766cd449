// The logs of the networks that this one continues by relaunch. They are stored and asked for like its own, under
// epoch numbers that it never reaches. Generation 0 is this network, 1 its predecessor, and so on.
#pragma once

#include "log/archive.h"

namespace driftway {

using Generation = std::uint32_t;

inline constexpr std::uint32_t kEpochsAGeneration = 1 << 26;
inline constexpr Generation kOldestGeneration = 62;

constexpr Epoch filed_under(Generation generation, Epoch epoch) {
  return {generation * kEpochsAGeneration + epoch.value};
}
constexpr Generation generation_of(Epoch filed) { return filed.value / kEpochsAGeneration; }
constexpr Epoch own_number_of(Epoch filed) { return {filed.value % kEpochsAGeneration}; }

// Their states have a table of their own, since a store takes its newest state for that of the open epoch.
constexpr Key key_of_filed(Table table, Epoch filed) {
  return {table == Table::kState && generation_of(filed) != 0 ? Table::kEarlierState : table, filed};
}

// One generation's log, under its own numbers. It has no journal, and an earlier one has no head.
class EarlierLog final : public Archive {
 public:
  EarlierLog(const Archive& all, Generation generation) : all_(all), generation_(generation) {}
  std::optional<Bytes> get(const Key& key) const override;

 private:
  const Archive& all_;
  Generation generation_;
};

// The writes for a handover of that generation, in either format.
std::array<Write, 2> writes_of_handover(Generation generation, const auto& handover) {
  const Epoch last = filed_under(generation, handover.seal.statement.epoch);
  return {write_of(Table::kSeal, last, handover.seal), write_of(Table::kCommittee, last + 1, handover.successor)};
}

}  // namespace driftway
