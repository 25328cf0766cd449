// Reads the keys of one TOML table. Every failure is an Error that names the file, the line and the key.
#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"

namespace driftway {

class TomlTable {
 public:
  // Throws at a key that is not `known`, which is most likely a slip for one that is.
  TomlTable(const toml::table& table, std::string file, std::initializer_list<std::string_view> known);

  bool has(std::string_view key) const { return table_.contains(key); }
  std::string text(std::string_view key) const;
  std::filesystem::path path(std::string_view key) const { return path(key, text(key)); }
  std::filesystem::path path(std::string_view key, const std::string& value) const;  // From the file's folder.
  std::vector<std::string> texts(std::string_view key) const;  // One string, a list of them, or absent.
  double number(std::string_view key) const;
  std::uint32_t whole(std::string_view key, std::uint32_t least, std::uint32_t most) const;
  bool flag(std::string_view key) const;  // False if absent.
  std::vector<const toml::table*> tables(std::string_view key) const;

  // At the key's line, or the table's if it has no such key.
  [[noreturn]] void fail(std::string_view key, std::string_view cause) const;

  // Blames `key` for any Invalid that `make` throws.
  template <typename Make>
  auto checked(std::string_view key, Make make) const {
    try {
      return make();
    } catch (const Invalid& cause) {
      fail(key, cause.what());
    }
  }

 private:
  const toml::node& required(std::string_view key) const;

  const toml::table& table_;
  std::string file_;
};

}  // namespace driftway
