#include "cli/client_files.h"

#include "cli/operator_commands.h"
#include "files/content.h"
#include "files/whole_file.h"

namespace driftway {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kNameDigits = 32;

fs::path path_in(const char* variable) {
  const char* value = std::getenv(variable);  // NOLINT(concurrency-mt-unsafe): nothing sets a variable.
  return value == nullptr ? "" : value;
}

// Named for the committee that it descends from, so that a forged checkpoint leaves nothing that a true one would use.
fs::path default_state(const client::Checkpoint& trusted) {
  fs::path folder = path_in("XDG_STATE_HOME");
  if (!folder.is_absolute()) folder = path_in("HOME") / ".local/state";
  if (!folder.is_absolute()) throw Error("HOME is not set");
  const Digest name = hash_of("client state", trusted.network, trusted.term_epochs, trusted.epoch_length,
                              trusted.term_start, trusted.committee);
  return folder / "driftway-audit" / (to_hex(name).substr(0, kNameDigits) + ".state");
}

void remove_expired_states(const fs::path& folder) {
  const auto oldest = fs::file_time_type::clock::now() - client::kLongestTrust;
  for (const fs::directory_entry& file : fs::directory_iterator(folder)) {
    if (file.path().extension() == ".state" && file.last_write_time() < oldest) fs::remove(file);
  }
}

}  // namespace

client::Client read_client_file(const fs::path& path) {
  const std::string bytes = read_file(path);
  try {
    return client::Client::open(bytes_of(bytes));
  } catch (const Invalid& cause) {
    throw Error("{} is not a checkpoint, a saved state or a genesis file: {}", path.string(),
                binary_fault(bytes, cause));
  }
}

client::Client ClientFiles::open(WallTime now) {
  if (checkpoint_.empty()) {
    if (!fs::exists(state_)) throw Error("fetch needs --checkpoint, or a --state file from an earlier run");
    return read_client_file(state_);
  }
  client::Client client = read_client_file(checkpoint_);
  try {
    if (is_default_) state_ = default_state(client.checkpoint());
    if (fs::exists(state_)) client.resume(read_client_file(state_), now);
  } catch (const std::runtime_error& cause) {
    if (!is_default_) throw;
    tell("this run cannot refuse a rollback: {}", cause.what());
  }
  return client;
}

void ClientFiles::save(const client::Client& client) const {
  if (state_.empty()) return;
  try {
    fs::create_directories(fs::absolute(state_).parent_path());
    write_file_atomically(state_, text_of(client.saved()));
    if (is_default_) remove_expired_states(state_.parent_path());
  } catch (const std::runtime_error& cause) {
    if (!is_default_) throw;
    tell("the next run may be unable to refuse a rollback: {}", cause.what());
  }
}

}  // namespace driftway
