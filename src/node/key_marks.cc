#include "node/key_marks.h"

#include <spdlog/spdlog.h>

#include "files/whole_file.h"

namespace driftway {
namespace {

namespace fs = std::filesystem;

fs::path mark_of(const RelayConfig& relay) {
  return relay.key_file.parent_path() / "stamped" / relay.key_file.filename().concat(".mark");
}

bool is_marked(const RelayConfig& relay) {
  std::error_code unreadable;
  return fs::exists(mark_of(relay), unreadable);
}

}  // namespace

Unstamped unstamped_store_of(const NodeConfig& config) {
  return std::ranges::any_of(config.relays, is_marked) ? Unstamped::kIsCopy : Unstamped::kIsOwn;
}

void mark_keys_as_stamped(const NodeConfig& config) try {
  for (const RelayConfig& relay : config.relays) {
    if (is_marked(relay)) continue;
    const fs::path mark = mark_of(relay);
    if (fs::create_directory(mark.parent_path())) sync_folder_of(mark.parent_path());
    write_file_atomically(mark, "");
  }
} catch (const std::runtime_error& cause) {
  spdlog::warn("a restored backup that release 0.2.0 made would go unnoticed, so give one --recover: {}", cause.what());
}

}  // namespace driftway
