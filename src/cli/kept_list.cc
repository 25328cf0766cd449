#include "cli/kept_list.h"

#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "cli/operator_commands.h"
#include "client/follower.h"
#include "node/logging.h"

namespace driftway {
namespace {

constexpr Milliseconds kBetweenLooksAtList{250};
constexpr Seconds kBetweenTriesToList{10};

// Changes when a plain file is written, replaced or removed.
std::array<std::int64_t, 4> stamp_of_file(const std::filesystem::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return {};
  return {static_cast<std::int64_t>(status.st_ino), status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

// The signals that end the loop. They wait until it asks for them.
sigset_t hold_ending_signals() {
  std::signal(SIGHUP, SIG_IGN);
  std::signal(SIGPIPE, SIG_IGN);
  sigset_t ending;
  sigemptyset(&ending);
  for (const int each : {SIGTERM, SIGINT, SIGQUIT}) sigaddset(&ending, each);
  pthread_sigmask(SIG_BLOCK, &ending, nullptr);
  return ending;
}

}  // namespace

void KeptList::keep(const RelayList& listing) {
  if (listing.text == written_) return;
  try {
    write_file_atomically(path_, listing.text);
  } catch (const std::exception& cause) {
    refuse_in_place(options_.refusal(cause.what()));
    throw;
  }
  announce(listing);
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

void KeptList::announce(const RelayList& listing) {
  written_ = listing.text;
  hook_.call({{"DRIFTWAY_FILE", path_},
              {"DRIFTWAY_RELAYS", std::to_string(listing.relays)},
              {"DRIFTWAY_EPOCH", listing.epoch ? std::to_string(listing.epoch->value) : ""},
              {"DRIFTWAY_REFUSAL", listing.refusal}});
}

void KeptList::follow(client::SessionOptions session) {
  const sigset_t ending = hold_ending_signals();
  log_to_standard_error();  // So that a log which nobody reads cannot keep the list from expiring.
  auto groups_read = stamp_of_file(options_.groups);
  client::Filter filter = options_.filter();
  const SystemClock clock;
  client::Follower follower(std::move(session), clock);
  const auto latest = [&] {
    try {
      if (const auto groups = stamp_of_file(options_.groups); groups != groups_read) {
        filter = options_.filter();
        groups_read = groups;
      }
      return options_.list(*follower.snapshot(), filter, clock.now().wall);
    } catch (const std::exception& cause) {
      tell("{} allows no relay: {}", path_.string(), cause.what());
      return options_.refusal(cause.what());
    }
  };
  const auto inputs = [&] {
    return std::tuple(follower.changes(), stamp_of_file(options_.groups), stamp_of_file(options_.consensus));
  };

  std::optional<decltype(inputs())> listed;
  auto left_as = stamp_of_file(path_);
  SteadyTime retry_at = SteadyTime::max();
  const timespec pause{.tv_nsec = std::chrono::nanoseconds(kBetweenLooksAtList).count()};
  do {
    if (stamp_of_file(path_) != left_as) written_.clear();  // Another program has changed or removed it.
    const bool is_due = clock.now().steady >= retry_at || stamp_of_file(path_) != left_as;
    if (const auto present = inputs(); is_due || present != listed) {
      const bool is_first = !std::exchange(listed, present);
      retry_at = SteadyTime::max();
      const RelayList listing = latest();
      try {
        keep(listing);
      } catch (const std::exception& cause) {
        if (is_first) throw;
        tell("{}", cause.what());
        retry_at = clock.now().steady + kBetweenTriesToList;
      }
      left_as = stamp_of_file(path_);
    }
    hook_.tend();
  } while (sigtimedwait(&ending, nullptr, &pause) < 0);
  keep(options_.refusal("fetch --follow has stopped"));
}

}  // namespace driftway
