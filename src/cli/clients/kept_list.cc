#include "cli/clients/kept_list.h"

#include <sys/stat.h>
#include <syslog.h>
#include <unistd.h>

#include <boost/algorithm/string/trim.hpp>
#include <csignal>
#include <fstream>
#include <ranges>

#include "cli/clients/commands.h"
#include "client/follower.h"
#include "files/utc_time.h"
#include "node/logging.h"

namespace driftway {
namespace {

constexpr Milliseconds kBetweenLooksAtList{250};
constexpr Seconds kBetweenTriesToList{10};
constexpr Milliseconds kBetweenLooksAtSignals{5};
constexpr Seconds kBetweenLooksAtExpiry{1};
constexpr Seconds kLongestRepeating = std::chrono::hours{1};
constexpr Seconds kRepeatingAfterSignal{15};  // Once more, since a shutdown waits for it.
constexpr const char* kKeeperWasEnded =
    "the process that would withdraw the list at its expiry was ended. A systemd timer's service needs "
    "KillMode=process";

// Changes when a plain file is written, replaced or removed.
KeptList::Stamp stamp_of_file(const std::filesystem::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return {};
  return {static_cast<std::int64_t>(status.st_ino), status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

bool file_holds(const std::filesystem::path& path, std::string_view text) {
  try {
    return read_file(path) == text;
  } catch (const Error&) {
    return false;
  }
}

bool has_a_relay_a_line(std::string_view format) { return format == "ids" || format == "csv"; }

std::vector<std::string> lines_of(std::string_view text) {
  std::vector<std::string> lines;
  for (const auto line : std::views::split(text, '\n')) {
    std::string trimmed = boost::trim_copy(std::string(line.begin(), line.end()), std::locale::classic());
    if (!trimmed.empty()) lines.push_back(std::move(trimmed));
  }
  return lines;
}

std::vector<std::string> without_lines_of(std::string_view other, std::vector<std::string> lines) {
  std::vector<std::string> others = lines_of(other);
  std::ranges::sort(others);
  std::erase_if(lines, [&](const std::string& line) { return std::ranges::binary_search(others, line); });
  return lines;
}

// Whether `edited` still allows a relay on the word of `list`. A torrc's first line names its verdict.
bool stems_from(const std::string& list, const std::string& edited, const ListOptions& options) {
  if (format_of_list(list) == "torrc") return edited.contains(list.substr(0, list.find('\n')));
  if (edited.contains(list)) return true;
  const std::vector<std::string> relays = without_lines_of(options.refusal("").text, lines_of(list));
  return has_a_relay_a_line(options.format) && without_lines_of(edited, relays).size() < relays.size();
}

// What a script has added may matter, as a line for Tor's bridges does. In a torrc, a refusal voids the lines before
// it.
RelayList in_place_of(const std::string& list, std::string edited, std::string_view format, RelayList refusal) {
  if (const std::size_t place = edited.find(list); place != std::string::npos) {
    refusal.text = edited.replace(place, list.size(), refusal.text);
  } else if (has_a_relay_a_line(format)) {
    for (const std::string& line : without_lines_of(list, lines_of(edited))) refusal.text += line + "\n";
  } else {
    refusal.text = edited + "\n" + refusal.text;
  }
  return refusal;
}

}  // namespace

KeptList::KeptList(const ListOptions& options, std::filesystem::path path, std::string hook)
    : options_(options), path_(std::move(path)), hook_(std::move(hook)) {
  std::error_code absent;
  is_restriction_ = options_.is_bare() || (hook_.exists() && std::filesystem::exists(path_, absent));
}

void KeptList::keep(const RelayList& listing) {
  if (listing.text == written_) return;
  try {
    const ListClaim replaced(path_);
    write_file_atomically(path_, listing.text);
    if (listing.epoch || hook_.exists()) replaced.relieve_others();  // Or their hook must tell of this refusal.
  } catch (const std::exception& cause) {
    refuse_in_place(options_.refusal(cause.what()));
    throw;
  }
  announce(listing);
}

void KeptList::refuse(const char* cause) {
  const RelayList refusal = options_.refusal(cause);
  try {
    if (!path_.empty()) keep(refusal);
    if (path_.empty() && options_.is_bare()) write_output(refusal.text);
  } catch (const Error& failure) {
    if (std::string_view(failure.what()) != cause) tell("{}", failure.what());
  }
  if (finish() || !is_restriction_ || written_as_.first == 0) return;
  // Whoever reads the file may still have an earlier list, whose keeper has been relieved.
  const EndingSignals ending;
  if (fork() != 0) return;
  detach();
  exit_after_hook(ending, kLongestRepeating);
}

void KeptList::refuse_in_place(const RelayList& refusal) {
  struct stat entry{};
  std::error_code failure;
  if (refusal.text == written_ || lstat(path_.c_str(), &entry) != 0) return;
  const bool is_strangers_link = S_ISLNK(entry.st_mode) && entry.st_uid != geteuid() && entry.st_uid != 0;
  if (is_strangers_link || !std::filesystem::is_regular_file(path_, failure)) return;
  std::fstream file(path_, std::ios::in | std::ios::out | std::ios::binary);
  if (!(file << refusal.text << std::flush)) return;
  std::filesystem::resize_file(path_, refusal.text.size(), failure);
  announce(refusal);
}

KeptList::Version KeptList::version() const {
  std::error_code gone;
  return {stamp_of_file(path_).front(), std::filesystem::last_write_time(path_, gone)};
}

// Returns false if there is no file, or another run has claimed it too.
bool KeptList::claim_file() {
  claim_.emplace(path_);
  written_as_ = version();
  return written_as_.first != 0 && !claim_->is_shared();
}

// A script or an editor may change the list after the run, and replace the file as it does. Only a later run's claim
// shows that another sees to the expiry.
bool KeptList::still_holds_list() {
  if (version() == written_as_) return true;
  std::this_thread::sleep_for(kBetweenLooksAtExpiry);  // For the writer to finish.
  if (!claim_ || claim_->is_relieved()) return false;
  try {
    const UpdateLock lock(path_, {}, kListLockSuffix);  // A run holds it until it has claimed what it wrote.
    if (version().first == 0) return false;
    return stems_from(written_, read_file(path_), options_) && claim_file();
  } catch (const Error&) {
    return false;
  }
}

bool KeptList::holds_refusal() const try {
  return version().first != 0 && read_file(path_).contains(client::nobody().relays.back().id);
} catch (const Error&) {
  return false;
}

void KeptList::announce(const RelayList& listing) {
  written_ = listing.text;
  claim_file();
  if (stamp_of_file(path_) != Stamp{}) seen_as_ = {-1};  // No file's, so the next look reads it.
  hook_.call({{"DRIFTWAY_FILE", path_},
              {"DRIFTWAY_RELAYS", std::to_string(listing.relays)},
              {"DRIFTWAY_EPOCH", listing.epoch ? std::to_string(listing.epoch->value) : ""},
              {"DRIFTWAY_REFUSAL", listing.refusal}});
}

// A change of its owner or mode, as a hook may make, is no change of the list.
bool KeptList::was_changed_by_another() {
  const auto stamp = stamp_of_file(path_);
  if (std::exchange(seen_as_, stamp) == stamp || written_.empty()) return false;
  if (file_holds(path_, written_)) return false;
  written_.clear();
  return true;
}

int KeptList::await_hook(const EndingSignals& ending) {
  int signal = ending.await({});
  for (; signal == 0 && hook_.is_running(); hook_.tend()) signal = ending.await(kBetweenLooksAtSignals);
  hook_.abandon();
  return signal;
}

void KeptList::withdraw_at(WallTime expiry, const EndingSignals& ending) {
  if (written_as_.first == 0) return;
  if (version() != written_as_) {
    const UpdateLock lock(path_, {}, kListLockSuffix);
    if (!claim_file()) return;
    written_ = read_file(path_);
  }
  detach();
  const std::string list = written_;
  int signal = 0;
  const auto pause = [&] { signal = std::max(signal, ending.await(kBetweenLooksAtExpiry)); };
  for (; written_ == list && still_holds_list(); pause()) {
    if (signal == 0 && SystemClock().now().wall <= expiry) continue;
    const RelayList refusal =
        options_.refusal(signal == 0 ? fmt::format("the list expired at {}", utc_text(expiry)) : kKeeperWasEnded);
    if (list == refusal.text) break;  // The hook has made it so.
    try {
      const UpdateLock lock(path_, {}, kListLockSuffix);
      if (version() == written_as_) keep(in_place_of(list, read_file(path_), options_.format, refusal));
    } catch (const Error&) {
      if (version() == written_as_) refuse_in_place(refusal);
    }
    if (written_ != list) syslog(LOG_WARNING, "%s allows no relay: %s", path_.c_str(), refusal.refusal.c_str());
    if (signal != 0 && version() == written_as_) break;
  }
  if (written_ == list && claim_ && !claim_->is_relieved() && holds_refusal()) {
    announce(options_.refusal("another run has withdrawn the list"));
  }
  exit_after_hook(ending, signal == 0 ? kLongestRepeating : kRepeatingAfterSignal);
}

// Exits with status 0, and returns in a process that holds none of the caller's locks and pipes.
void KeptList::detach() const {
  if (daemon(/*nochdir=*/1, /*noclose=*/0) != 0) {
    throw Error("cannot start the process that withdraws the list: {}", std::generic_category().message(errno));
  }
  std::signal(SIGHUP, SIG_IGN);  // Drops the one that the parent's exit sends if that ends a terminal's session.
  const int claimed = std::max(claim_.value().descriptor(), STDERR_FILENO);
  for (int each = STDERR_FILENO + 1; each < claimed; ++each) close(each);
  closefrom(claimed + 1);
}

// Nobody sees this hook fail, so it is repeated as under --follow, until a later run takes over.
void KeptList::exit_after_hook(const EndingSignals& ending, Seconds patience) {
  const auto is_needed = [&] { return !claim_.value().is_relieved() && (version() == written_as_ || holds_refusal()); };
  while (!finish() && patience > Seconds{} && ending.await(kBetweenLooksAtExpiry) == 0 && is_needed()) {
    patience -= kBetweenLooksAtExpiry;
  }
  std::_Exit(EXIT_SUCCESS);  // The threads that `exit` would wait for were not forked.
}

void KeptList::follow(client::SessionOptions session, TorGate* gate) {
  for (const int stray : {SIGHUP, SIGUSR1, SIGUSR2}) std::signal(stray, SIG_IGN);
  const EndingSignals ending;
  log_to_standard_error();  // So that a log which nobody reads cannot keep the list from expiring.
  auto groups_read = stamp_of_file(options_.groups);
  client::Selection selection = options_.selection();
  const SystemClock clock;
  client::Follower follower(std::move(session), clock);
  const auto latest = [&] {
    try {
      if (const auto groups = stamp_of_file(options_.groups); groups != groups_read) {
        selection = options_.selection();
        groups_read = groups;
      }
      RelayList listing = options_.list(*follower.snapshot(), selection, clock.now().wall);
      if (gate != nullptr) gate->shut();
      return listing;
    } catch (const std::exception& cause) {
      tell("{} allows no relay: {}", path_.string(), cause.what());
      return gate != nullptr && gate->is_open() ? refusal_behind_open_gate(cause.what())
                                                : options_.refusal(cause.what());
    }
  };
  const auto inputs = [&] {
    return std::tuple(follower.changes(), stamp_of_file(options_.groups), stamp_of_file(options_.consensus),
                      stamp_of_file(options_.certificates()));
  };

  std::optional<decltype(inputs())> listed;
  SteadyTime next_restoring{};  // A hook that edits the file, or a second follower, must not make this spin.
  SteadyTime retry_at = SteadyTime::max();
  WallTime expiry = WallTime::max();
  bool is_refusing = false;
  do {
    if (gate != nullptr && is_refusing && gate->opens(clock.now().steady)) {
      tell("the proxy now turns all other programs away, so it gets its exits back for the next refresh");
      retry_at = clock.now().steady;
    }
    if (was_changed_by_another()) {
      tell("another program has changed or removed {}, so it will be written again", path_.string());
      retry_at = std::max(clock.now().steady, next_restoring);
      next_restoring = retry_at + kBetweenTriesToList;
    }
    if (const auto present = inputs();
        clock.now().steady >= retry_at || clock.now().wall > expiry || present != listed) {
      const bool is_first = !std::exchange(listed, present);
      retry_at = SteadyTime::max();
      const RelayList listing = latest();
      expiry = listing.valid_until;
      is_refusing = !listing.epoch;
      try {
        keep(listing);
      } catch (const std::exception& cause) {
        if (is_first) throw;
        tell("{}", cause.what());
        retry_at = clock.now().steady + kBetweenTriesToList;
      }
    }
    hook_.tend();
  } while (ending.await(kBetweenLooksAtList) == 0);
  if (hook_.has_failed()) written_.clear();  // So that it runs once more, even if the file has the refusal.
  keep(options_.refusal("fetch --follow has stopped"));
  hook_.finish();  // While a second signal is still held.
}

}  // namespace driftway
