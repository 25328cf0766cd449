#include "cli/operators/owed_recovery.h"

#include "cli/operators/commands.h"
#include "config/config.h"
#include "files/system_call.h"
#include "node/data_folder.h"
#include "store/folder.h"

namespace driftway {
namespace {

namespace fs = std::filesystem;

fs::path note_beside(const fs::path& settings) { return fs::absolute(settings) += ".recover"; }

bool noted_in_data_folders(const fs::path& settings) try {
  const std::vector<fs::path> folders = data_folders_named_in(settings);
  std::ranges::for_each(folders, note_recovery);
  return !folders.empty() && std::ranges::all_of(folders, store_exists);
} catch (const std::runtime_error&) {  // The start meets the same fault later, and reports it.
  return false;
}

}  // namespace

void owe_recovery(const fs::path& settings) try {
  if (noted_in_data_folders(settings)) return;
  const fs::path note = note_beside(settings);
  open_path(note, O_RDONLY | O_CREAT, "make");
  store::Folder(note.parent_path()).sync();
} catch (const Error& cause) {
  tell("{}. Should this start fail, the next one needs --recover too", cause.what());
}

void pass_on_owed_recovery(const fs::path& settings, const fs::path& folder) {
  if (!fs::exists(note_beside(settings)) || !store_exists(folder)) return;
  note_recovery(folder);
  forget_owed_recovery(settings);
}

void forget_owed_recovery(const fs::path& settings) {
  const fs::path note = note_beside(settings);
  if (fs::exists(note) && unlink(note.c_str()) != 0) {
    throw Error(
        "a recovery did not finish, and this process cannot remove its note {}: start the node once more with "
        "--recover",
        note.string());
  }
}

}  // namespace driftway
