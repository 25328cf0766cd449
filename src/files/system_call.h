// System calls on files, whose failures are Errors that name the file and the cause in `errno`.
#pragma once

#include <fcntl.h>

#include <filesystem>

#include "base/descriptor.h"
#include "base/error.h"

namespace driftway {

inline void expect(bool succeeded, std::string_view action, const std::filesystem::path& path) {
  if (!succeeded) throw Error("cannot {} {}: {}", action, path.string(), std::generic_category().message(errno));
}

inline Descriptor open_path(const std::filesystem::path& path, int flags, std::string_view action = "open",
                            mode_t mode = 0644) {
  const int number = open(path.c_str(), flags | O_CLOEXEC, mode);
  expect(number >= 0, action, path);
  return Descriptor(number);
}

}  // namespace driftway
