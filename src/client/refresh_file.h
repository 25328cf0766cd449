// The one file that brings a client from the table that it holds to the latest, across changes of committee.
#pragma once

#include "log/aggregate_seal.h"
#include "log/verdict.h"

namespace driftway::client {

// A kind of refresh file. There are few, so the one that a client asks for says little about when it last came.
struct Step {
  std::string_view name;
  std::uint32_t epochs = 0;  // It has the handovers of so many epochs before the latest,
  bool is_whole = false;     // and applies to any of their tables, or else needs none.
};

inline constexpr std::array<Step, 8> kSteps{
    {{"1", 1}, {"3", 3}, {"7", 7}, {"26", 26}, {"72", 72}, {"180", 180}, {"new", 26, true}, {"all", UINT32_MAX, true}}};
inline constexpr std::uint32_t kLongestDeltaEpochs = 180;

// The smallest for a client whose committee, and table if it can use one, are of so many epochs before the latest.
const Step& step_for(std::uint64_t epochs_behind, bool has_table);

struct AggregateHandover {
  AggregateSeal seal;  // It has no signatures if only those who hold its statement need it.
  CommitteeKeys successor;

  void check(const NetworkId& network, const CommitteeKeys& outgoing) const;  // Throws Invalid.
};

struct RefreshFile {
  std::uint8_t format = kFormatVersion;
  AggregateSeal seal;
  std::optional<Epoch> oldest_base;  // `packed` needs the table of this epoch, or of any later one.
  Bytes packed;                      // One zstd frame of a span delta (span_delta.h).
  std::vector<AggregateHandover> handovers;

  Bytes unpack(ByteView base_table) &&;
  Bytes unpack(ByteView base_table) const& { return RefreshFile(*this).unpack(base_table); }  // As Bundle's.
};

}  // namespace driftway::client
