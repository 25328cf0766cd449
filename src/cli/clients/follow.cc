#include "cli/clients/follow.h"

#include <sys/stat.h>

#include <csignal>

#include "cli/clients/owned_tor.h"
#include "cli/common/telling.h"
#include "client/system/follower.h"
#include "files/system_call.h"
#include "node/logging.h"

namespace driftway {
namespace {

constexpr Milliseconds kBetweenLooksAtList{250};
constexpr Seconds kBetweenTriesToList{10};

// One that another user could have read or chosen is no secret, and is drawn anew. The file's name starts with a dot,
// since Tor skips those in a folder that it includes.
Digest vanguard_secret_beside(const std::filesystem::path& torrc) {
  const std::filesystem::path path = torrc.parent_path() / fmt::format(".{}.vanguards", torrc.filename().string());
  Digest secret = system_entropy();
  struct stat kept{};
  if (lstat(path.c_str(), &kept) == 0 && S_ISREG(kept.st_mode) && kept.st_uid == geteuid() &&
      (kept.st_mode & (S_IRWXG | S_IRWXO)) == 0 && kept.st_size == sizeof secret) {
    expect(read(open_path(path, O_RDONLY), &secret, sizeof secret) == sizeof secret, "read", path);
    return secret;
  }
  unlink(path.c_str());
  const Descriptor file = open_path(path, O_WRONLY | O_CREAT | O_EXCL, "write", S_IRUSR | S_IWUSR);
  expect(write(file, &secret, sizeof secret) == sizeof secret && fsync(file) == 0, "write", path);
  return secret;
}

}  // namespace

bool follow(ListOptions& options, ListFile& file, client::SessionOptions session, const std::string& control,
            const std::string& own_user) {
  for (const int stray : {SIGHUP, SIGUSR1, SIGUSR2}) std::signal(stray, SIG_IGN);
  const EndingSignals ending;
  std::optional<UpdateLock> sole_follower;  // Two would take turns to give Tor their lists.
  if (options.is_torrc()) {
    become_killable(ending);
    sole_follower.emplace(options.out, std::stop_token(), ".driftway-follower");
    if (options.torrc_hop() == client::Hop::kMiddle) options.vanguard_secret = vanguard_secret_beside(options.out);
  }
  log_to_standard_error();  // So that a log which nobody reads cannot keep the list from expiring.
  auto groups_read = stamp_of_file(options.groups);
  client::Selection selection = options.selection();
  std::optional<OwnedTor> tor;
  if (options.is_torrc()) tor.emplace(options, control, own_user);
  const SystemClock clock;
  client::Follower follower(std::move(session), clock);
  const auto latest = [&] {
    try {
      if (const auto groups = stamp_of_file(options.groups); groups != groups_read) {
        selection = options.selection();
        groups_read = groups;
      }
      return options.list(*follower.snapshot(), selection, clock.now().wall, tor ? tor->view() : nullptr);
    } catch (const std::exception& cause) {
      tell("{} allows no relay: {}", options.out.string(), cause.what());
      return options.refusal(cause.what());
    }
  };
  const auto inputs = [&] {
    return std::tuple(follower.changes(), tor ? tor->changes() : 0, stamp_of_file(options.groups),
                      stamp_of_file(options.consensus), stamp_of_file(options.certificates()));
  };

  std::optional<decltype(inputs())> listed;
  SteadyTime next_restoring{};  // A hook that edits the file, or a second follower, must not make this spin.
  SteadyTime retry_at = SteadyTime::max();
  WallTime expiry = WallTime::max();
  do {
    if (file.was_changed_by_another()) {
      tell("another program has changed or removed {}, so it will be written again", options.out.string());
      retry_at = std::max(clock.now().steady, next_restoring);
      next_restoring = retry_at + kBetweenTriesToList;
    }
    if (const auto present = inputs();
        clock.now().steady >= retry_at || clock.now().wall > expiry || present != listed) {
      const bool is_first = !std::exchange(listed, present);
      retry_at = SteadyTime::max();
      const RelayList listing = latest();
      expiry = listing.valid_until;
      if (tor) tor->lend(listing);
      try {
        file.keep(listing);
      } catch (const std::exception& cause) {
        if (is_first) throw;
        tell("{}", cause.what());
        retry_at = clock.now().steady + kBetweenTriesToList;
      }
    }
    file.tend();
    if (tor) tor->tend(kBetweenLooksAtList);
  } while (ending.await(tor ? Milliseconds{} : kBetweenLooksAtList) == 0);
  tor.reset();
  return file.refuse("fetch --follow has stopped");  // While a second signal is still held.
}

}  // namespace driftway
