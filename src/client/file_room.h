// The one budget for all the files of an errand: those that have come, and those that are coming, from every source.
#pragma once

#include <cstddef>
#include <map>

namespace driftway::client {

inline constexpr const char* kTooLargeForMemory = "its answer takes more memory than there is";
inline constexpr const char* kOutOfRoom = "its files are over the limit for one refresh";

// Together they have the room of one largest file and one ordinary one. But no source can deny another an ordinary one.
struct FileRoom {
  std::map<std::size_t, std::size_t> kept_bytes;  // Of the files that have come, by the id of their source.
  std::size_t further_bytes = 0;                  // For a network that the client knows to be large.

  // Whether a source's download may have `its_bytes`, while all that are running have `running_bytes` with those.
  // `largest_bytes` is the limit for a file of its kind.
  bool has_space(std::size_t id, std::size_t largest_bytes, std::size_t its_bytes, std::size_t running_bytes) const;
};

}  // namespace driftway::client
