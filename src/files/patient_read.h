// For a file whose loss must not be assumed after one failed read.
#pragma once

#include <filesystem>
#include <optional>
#include <thread>

#include "base/numbers.h"

namespace driftway {

// What `read` gives for the file, or empty if there is none. Throws only if it goes on failing for some seconds.
std::optional<std::string> patiently(const std::filesystem::path& file, const auto& read) {
  constexpr Seconds kLongestPause{4};
  for (Milliseconds pause{250};; pause *= 2) {
    try {
      return std::filesystem::exists(file) ? std::optional(read(file)) : std::nullopt;
    } catch (const std::runtime_error&) {
      if (pause > kLongestPause) throw;
    }
    std::this_thread::sleep_for(pause);
  }
}

}  // namespace driftway
