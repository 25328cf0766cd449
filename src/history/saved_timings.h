#pragma once

#include <filesystem>
#include <fstream>
#include <map>

#include "history/alarms.h"

namespace driftway::history {

// The newest two epochs' timings, which alarms compare. Each takes a schedule to be drawn, and 500 bytes a relay, and
// is needed for a second in an hour. So they wait in nameless files. What cannot be written or read is not kept.
class SavedTimings {
 public:
  explicit SavedTimings(std::filesystem::path folder = {}) : folder_(std::move(folder)) {}  // With none, it keeps none.

  void keep(Epoch epoch, const Timings& timings);
  std::optional<Timings> read(Epoch epoch);

 private:
  struct Saved {
    std::vector<std::uint32_t> first;
    std::vector<Epoch> entered;
    std::fstream pairs;  // The partners, and then the measurements.
  };

  std::filesystem::path folder_;
  std::map<Epoch, Saved> saved_;
};

}  // namespace driftway::history
