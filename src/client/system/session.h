// A client with its files and its sources: all that one run of `fetch`, or one follower, does to get a verdict.
#pragma once

#include <stop_token>

#include "base/clock.h"
#include "client/refresh.h"
#include "client/system/client_files.h"

namespace driftway::client {

struct SessionOptions {
  std::filesystem::path checkpoint;  // This and the next two are as in ClientFiles.
  std::filesystem::path state;
  bool keeps_default_state = true;
  std::vector<std::string> sources;  // None: the mirrors that the network names.
  Milliseconds grace{};              // As in Client::allow_expired.
  bool diagnostics = false;
  bool must_save = true;  // If not, a state that cannot be used or saved is a notice. The caller must refuse rollbacks.
  bool refreshes_early = false;  // In the first fifth of an epoch. Mirrors could not serve all clients then.
  std::function<std::unique_ptr<Transport>(std::stop_token)> new_transport;
  Notice notice = [](const std::string&) {};
};

class Session {
 public:
  // Reads the files, and asks no source. Throws a Failure if they give nothing to start from.
  Session(SessionOptions options, const Clock& clock);

  // What an earlier run saved, if that is safe to show. Otherwise null.
  std::shared_ptr<const Snapshot> saved();

  // The current verdict, or failing that the newest valid one, which is saved by then. Throws a Failure if there is
  // none, and Cancelled soon after `stop`.
  std::shared_ptr<const Snapshot> refresh(const std::stop_token& stop = {});

  // If the last refresh failed only for want of diagnostics, its verdict without them. Otherwise null.
  std::shared_ptr<const Snapshot> take_plain_verdict() { return std::exchange(plain_verdict_, nullptr); }

  // Whether the session has since checked a later verdict, or found the clock slow, even if that refresh then failed.
  bool has_outdated(const Snapshot& snapshot) const;
  // The same, after a look at what other runs have saved.
  bool is_outdated(const Snapshot& snapshot);

  // Drawn afresh at each call. It is soon unless the last of the two calls above gave a snapshot.
  WallTime next_refresh() { return next_refresh(now()); }
  WallTime next_refresh(WallTime planned_at);

 private:
  WallTime now() const { return clock_->now().wall; }  // Read at each step, since a sleep may come between any two.
  std::unique_ptr<Transport> new_transport(const std::stop_token& stop) const;
  Verdict with_diagnostics(const std::stop_token& stop);
  std::vector<std::string> sources_for(const Client& client);
  void reopen_files();
  void replace_expired_checkpoint(Transport& transport);
  void ask(std::vector<std::string> sources, Transport& transport);
  void ask_mirrors_of_other_states(Transport& transport);
  void save(const std::stop_token& stop);
  std::shared_ptr<const Snapshot> snapshot_of(Verdict verdict);

  SessionOptions options_;
  const Clock* clock_;
  ClientFiles files_;
  Client client_;
  Random random_{system_entropy(), "client"};
  std::shared_ptr<const Snapshot> plain_verdict_;
  bool has_shown_ = false;
  bool needs_more_time_ = false;  // The last refresh ran out of it, and had nothing to show.
};

}  // namespace driftway::client
