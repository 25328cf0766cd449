// What release 0.1.0 wrote. make_fixtures.py says what happened in its network.
#pragma once

#include <unistd.h>

#include "files/whole_file.h"
#include "frozen/format1/audit.h"
#include "log/memory_archive.h"
#include "store/sqlite_store.h"

namespace driftway::format1 {

inline const std::filesystem::path kFixtures = FIXTURES;

inline Bytes fixture(const std::filesystem::path& name) {
  const std::string content = read_file(kFixtures / name);
  return {content.begin(), content.end()};
}

inline MemoryArchive store_of(std::string_view member) {
  constexpr std::uint32_t kEpochs = 32;
  const auto copy = std::filesystem::temp_directory_path() / fmt::format("driftway-format1-{}", getpid());
  std::filesystem::copy(kFixtures / member / "data", copy);
  const std::unique_ptr<Archive> archive = open_archive(copy, kFormat);
  MemoryArchive store;
  for (std::uint8_t table = 0; Table{table} <= Table::kSealedAt; ++table) {
    for (Epoch epoch; epoch.value < kEpochs; ++epoch.value) {
      for (Key key{Table{table}, epoch}; const auto value = archive->get(key); ++key.slot) store.values[key] = *value;
    }
  }
  remove_all(copy);
  return store;
}

inline Epoch last_sealed(const Archive& store) { return store.load<Head>(Table::kHead).value().epoch - 1; }

}  // namespace driftway::format1
