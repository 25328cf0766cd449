#include "history/saved_timings.h"

namespace driftway::history {

void SavedTimings::keep(Epoch epoch, const Timings& timings) {
  constexpr std::size_t kMostSaved = 2;
  if (folder_.empty() || (saved_.size() == kMostSaved && epoch < saved_.begin()->first)) return;
  const std::filesystem::path name = folder_ / "timings";
  std::fstream file(name, std::ios::in | std::ios::out | std::ios::trunc | std::ios::binary);
  std::error_code ignored;
  std::filesystem::remove(name, ignored);
  for (const auto bytes : {as_bytes(std::span(timings.schedule.partners)), as_bytes(std::span(timings.measurements))}) {
    file.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
  }
  if (file.flush()) saved_[epoch] = {timings.schedule.first, timings.entered, std::move(file)};
  if (saved_.size() > kMostSaved) saved_.erase(saved_.begin());
}

std::optional<Timings> SavedTimings::read(Epoch epoch) {
  const auto found = saved_.find(epoch);
  if (found == saved_.end()) return std::nullopt;
  auto& [first, entered, file] = found->second;
  std::vector<RelayIndex> partners(first.back());
  Measurements measurements(first.back());
  file.seekg(0);
  for (const auto bytes : {as_writable_bytes(std::span(partners)), as_writable_bytes(std::span(measurements))}) {
    file.read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes));
  }
  if (!file) return std::nullopt;
  return Timings{{first, SharedList(std::move(partners))}, std::move(measurements), entered};
}

}  // namespace driftway::history
