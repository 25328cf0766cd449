#include "client/file_room.h"

#include <algorithm>

#include "client/table_delta.h"

namespace driftway::client {

bool FileRoom::has_space(std::size_t id, std::size_t largest_bytes, std::size_t its_bytes,
                         std::size_t running_bytes) const {
  constexpr std::size_t kOrdinaryBytes = 10 << 20;
  std::size_t of_all = running_bytes;
  for (const auto& [source, bytes] : kept_bytes) {
    of_all += bytes;
    if (source == id) its_bytes += bytes;
  }
  return its_bytes <= kOrdinaryBytes ||
         of_all <= std::max(largest_bytes, kLargestDeltaBytes) + kOrdinaryBytes + further_bytes;
}

}  // namespace driftway::client
