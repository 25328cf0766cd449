#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "files/content.h"
#include "files/whole_file.h"

namespace driftway::lab {

auto naming_file(const std::filesystem::path& file, const auto& read) {
  try {
    return read();
  } catch (const nlohmann::json::exception& cause) {
    throw Error("{}: {}", file.string(), cause.what());
  }
}

template <typename Value>
Value read_json(const std::filesystem::path& file) {
  return naming_file(file, [&] { return nlohmann::json::parse(read_text_file(file)).get<Value>(); });
}

inline void write_json(const std::filesystem::path& file, const nlohmann::json& value) {
  write_file_atomically(file, value.dump(1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
}

}  // namespace driftway::lab
