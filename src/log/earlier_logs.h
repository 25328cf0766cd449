// Releases up to 0.4.0 could relaunch a network under a new genesis, and copy the old logs into the new store. Those
// lie under epoch numbers that no network reaches. Nodes leave them as they are, and auditors can read them.
#pragma once

#include "log/archive.h"

namespace driftway {

inline constexpr std::uint32_t kEpochsAGeneration = 1 << 26;

constexpr bool is_of_earlier_log(Epoch filed) { return filed.value >= kEpochsAGeneration; }

// One such log, under its own numbers. Generation 1 is this network's predecessor. It has no head and no journal.
class EarlierLog final : public Archive {
 public:
  EarlierLog(std::shared_ptr<const Archive> all, std::uint32_t generation)
      : all_(std::move(all)), generation_(generation) {}
  std::optional<Bytes> get(const Key& key) const override;

  // Its last block, and then its genesis. Empty if the store has no such generation.
  std::optional<Bytes> ending() const { return get({Table::kState, Epoch{kEpochsAGeneration - 1}}); }

 private:
  std::shared_ptr<const Archive> all_;
  std::uint32_t generation_;
};

}  // namespace driftway
