#include "client/system/client_files.h"

#include <pwd.h>
#include <unistd.h>

#include "client/state_name.h"
#include "files/content.h"
#include "files/whole_file.h"

namespace driftway::client {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kNameDigits = 32;

fs::path path_in(const char* variable) {
  const char* value = std::getenv(variable);  // NOLINT(concurrency-mt-unsafe): nothing sets a variable.
  return value == nullptr ? "" : value;
}

// systemd sets no HOME for a service that names no user.
fs::path home_folder() {
  constexpr std::size_t kLargestEntryBytes = 4096;
  if (fs::path named = path_in("HOME"); !named.empty()) return named;
  passwd entry{};
  passwd* found = nullptr;
  std::array<char, kLargestEntryBytes> texts{};
  getpwuid_r(geteuid(), &entry, texts.data(), texts.size(), &found);
  return found == nullptr ? "" : entry.pw_dir;
}

// Named for the committee that it descends from, so that a forged checkpoint leaves nothing that a true one would use.
// Pins can lead from that committee to any other, so those that renew it are in the name too.
fs::path default_state(const Checkpoint& trusted, const Pins& pins) {
  const fs::path folder = state_folder();
  if (folder.empty()) return {};
  const Digest id = trusted.committee_id();
  const Digest name = pins.renew_from.empty() ? id : hash_of("pinned state", id, pins.renew_from, pins.renew_keys);
  return folder / (to_hex(name).substr(0, kNameDigits) + ".state");
}

std::vector<fs::path> default_states_beside(const fs::path& state) {
  std::vector<fs::path> others;
  std::error_code no_folder;
  for (const fs::path& file : fs::directory_iterator(state.parent_path(), no_folder)) {
    const std::string stem = file.stem();
    const bool is_default = stem.size() == kNameDigits && stem.find_first_not_of("0123456789abcdef") == stem.npos;
    if (is_default && file.extension() == ".state" && file != state) others.push_back(file);
  }
  return others;
}

bool may_hold_young_committee(const fs::path& state, WallTime now) try {
  return !Client::open(bytes_of(read_file(state))).checkpoint().is_too_old(now);
} catch (const Invalid&) {
  return false;
} catch (const Error&) {
  return true;
}

// By times that committees have signed too. A clock that is fast would take other apps' states for old, and one that
// was slow has made them look so.
void remove_expired_states(const fs::path& beside, WallTime sealed_at) {
  const auto now = fs::file_time_type::clock::now();
  const auto oldest = std::min<fs::file_time_type>(now, std::chrono::file_clock::from_sys(sealed_at)) - kLongestTrust;
  std::error_code failure;
  for (const fs::path& file : default_states_beside(beside)) {
    const bool looks_old = fs::last_write_time(file, failure) < oldest && !failure;
    if (looks_old && !may_hold_young_committee(file, sealed_at)) fs::remove(file, failure);
  }
}

bool is_genesis_file(const fs::path& path) try {
  if (std::error_code absent; !fs::is_regular_file(path, absent)) return false;
  decode<Genesis>(bytes_of(read_file(path)));
  return true;
} catch (const Error&) {
  return false;
}

fs::path state_for(const NetworkId& network, const fs::path& named) {
  fs::path own = named.string() + state_suffix(network);
  if (fs::exists(own)) return own;
  const bool is_taken = fs::is_regular_file(named) && read_client_file(named).checkpoint().network != network;
  return is_taken ? own : named;
}

void require_current(const Client& client, WallTime now, std::string_view doubt) {
  if (client.is_current(now)) return;
  throw Failure(Cause::kNoVerdict,
                "epoch {} is not the current one, and may be a rollback: {}. --no-state takes any valid verdict",
                client.statement()->epoch.value, doubt);
}

}  // namespace

fs::path state_folder() {
  fs::path folder = path_in("XDG_STATE_HOME");
  if (!folder.is_absolute()) folder = home_folder() / ".local/state";
  return folder.is_absolute() ? folder / "driftway-audit" : "";
}

Client read_client_file(const fs::path& path) {
  const std::string bytes = read_file(path);
  try {
    return Client::open(bytes_of(bytes));
  } catch (const Invalid& cause) {
    throw Error(
        "{} is not a checkpoint, a saved state or a genesis file, or it was cut short, edited or copied as text: {}",
        path.string(), binary_fault(bytes, cause));
  }
}

Client ClientFiles::open(WallTime now) {
  if (is_genesis_file(state_)) throw Error("the state would replace {}, which is a genesis file", state_.string());
  if (checkpoint_.empty()) {
    if (!fs::exists(state_)) throw Error("it needs a checkpoint, or a state file from an earlier run");
    return read_client_file(state_);
  }
  Client client = read_client_file(checkpoint_);
  start_ = client.checkpoint();
  pins_ = client.pins();
  if (is_default_) {
    state_ = default_state(*start_, client.pins());
    client =
        Client(*start_, client.pins());  // A verdict or a past in that file is only its word, and must not outlive it.
  } else if (!is_disposable_ && !named_state_.empty()) {
    state_ = state_for(start_->network, named_state_);
    if (state_ != named_state_) {
      notice_(
          fmt::format("{} was another network's, so this one's state is {}", named_state_.string(), state_.string()));
    }
  }
  resume(client, now);
  if (!doubt_.empty()) notice_(doubt_);
  return client;
}

bool ClientFiles::has_other_checkpoint() const {
  if (!start_) return false;
  const Client present = read_client_file(checkpoint_);
  return encode(present.checkpoint()) != encode(*start_) || present.pins() != pins_;
}

// The states of other checkpoints count too. One that has passed through this checkpoint's committee, or has come to
// the client's, is as good as its own. Any other may stem from a forgery, so it can only cast doubt.
void ClientFiles::resume(Client& client, WallTime now) {
  doubt_.clear();
  try {
    if (fs::exists(state_)) client.resume(read_client_file(state_), now);
  } catch (const std::runtime_error& cause) {
    if (is_disposable_) return notice_(fmt::format("going on without {}: {}", state_.string(), cause.what()));
    if (!is_default_) throw;
    doubt_ = cause.what();
  }
  if (!is_default_) return;
  for (const fs::path& path : default_states_beside(state_)) {
    try {
      Client other = read_client_file(path);
      other.allow_expired(client.grace());
      if (other.descends_from(start_.value()) || other.descends_from(client.checkpoint())) {
        client.resume(std::move(other), now);
      } else if (other.checkpoint().network == client.checkpoint().network && other.is_valid(now) &&
                 client.statement() != nullptr && other.statement()->epoch > client.statement()->epoch) {
        doubt_ = fmt::format("{} holds epoch {}", path.string(), other.statement()->epoch.value);
      }
    } catch (const Error&) {
      continue;  // It is for the runs of its own checkpoint to mend.
    }
  }
}

std::vector<Client> ClientFiles::other_states(const NetworkId& network) const {
  std::vector<Client> others;
  if (!is_default_) return others;
  for (const fs::path& path : default_states_beside(state_)) {
    try {
      if (Client other = read_client_file(path); other.checkpoint().network == network)
        others.push_back(std::move(other));
    } catch (const Error&) {
      continue;
    }
  }
  return others;
}

void ClientFiles::replace_expired(Client& client, WallTime now, const Descent& descends) const {
  for (Client& other : other_states(client.checkpoint().network)) {
    if (!client.checkpoint().is_too_old(now)) return;
    try {
      const Checkpoint& theirs = other.checkpoint();
      if (!theirs.is_too_old(now) && theirs.term_start > client.checkpoint().term_start &&
          descends(client.checkpoint(), other)) {
        client.resume(std::move(other), now);
      }
    } catch (const Error&) {
      continue;
    }
  }
}

bool ClientFiles::add_mirrors_of_other_states(Client& client) const {
  bool is_any_new = false;
  for (const Client& other : other_states(client.checkpoint().network)) {
    is_any_new = client.remember_mirrors(other.known_mirrors()) || is_any_new;
  }
  return is_any_new;
}

void ClientFiles::save(Client& client, WallTime now, const std::stop_token& stop) {
  if (state_.empty() && !is_default_) return;
  try {
    if (state_.empty()) throw Error("this user has no home folder");
    make_folder(fs::absolute(state_).parent_path());
    const UpdateLock lock(state_, stop);
    resume(client, now);
    if (client.statement() == nullptr && (!client.has_slow_clock(now) || !doubt_.empty())) return;
    if (!doubt_.empty()) require_current(client, now, doubt_);
    write_file_atomically(state_, text_of(client.saved()));
    if (is_default_ && client.statement() != nullptr) remove_expired_states(state_, client.statement()->closed_at);
  } catch (const Failure&) {
    throw;
  } catch (const std::runtime_error& cause) {
    if (!is_default_) throw;
    throw Error("the state cannot be saved, so a later run could be rolled back: {}. Give --state FILE, or --no-state",
                cause.what());
  }
}

}  // namespace driftway::client
