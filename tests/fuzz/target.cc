#include "tests/fuzz/target.h"

#include <unistd.h>

#include <fstream>

namespace driftway::fuzz {
namespace {

namespace fs = std::filesystem;

struct ScratchFolder {
  ScratchFolder() { fs::create_directory(path); }
  ~ScratchFolder() { fs::remove_all(path); }

  fs::path path = fs::temp_directory_path() / fmt::format("driftway-fuzz-{}", getpid());
};

}  // namespace

const Targets& all_targets() {
  static const Targets targets = [] {
    Targets all;
    for (const auto add : {add_peer_targets, add_conversation_target, add_log_targets, add_client_targets,
                           add_wire_targets, add_file_targets, add_format1_targets, add_rule_target}) {
      add(all);
    }
    return all;
  }();
  return targets;
}

void expect(bool holds, const char* otherwise) {
  if (!holds) throw std::logic_error(otherwise);
}

fs::path scratch_file(ByteView content, std::string_view name) {
  static const ScratchFolder folder;
  fs::path file = folder.path / name;
  fs::remove(file);  // Truncating it instead would make ext4 sync.
  std::ofstream(file, std::ios::binary) << text_of(content);
  fs::permissions(file, fs::perms::owner_read | fs::perms::owner_write);
  return file;
}

}  // namespace driftway::fuzz
