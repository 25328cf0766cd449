// When a node endorses a restart by itself: most of its maintainers have signed the record, and it has seen the stall.
// Neither does alone. No safety rests on this (protocol/epoch/promises.h), but a needless restart costs an epoch.
#pragma once

#include "directory/directory_watch.h"
#include "directory/restart_notice.h"
#include "protocol/events.h"
#include "protocol/view.h"

namespace driftway {

// How long past its close an epoch must stay unsealed. With hourly epochs it is ten minutes.
Milliseconds time_to_stall(const Genesis& genesis);

// For one thread. It logs what an operator should know of pledges and restarts.
class RestartTrigger {
 public:
  RestartTrigger(std::shared_ptr<const Network> network, std::span<const DirectoryFeed> feeds);

  // To be called every second or so. Waits go by the steady clock, so a wrong wall clock cannot shorten them.
  void see(const NodeView& view, Now now);
  bool is_stalled(Epoch open) const { return is_stalled_ && open == open_; }

  // What the node should now endorse. `files` are those beside the maintainers' directories.
  std::optional<RestartRecord> due(const NodeView& view, std::span<const RestartFile> files);
  void on_answer(const RestartRecord& record, const Admission& answer);
  const std::vector<std::string>& findings() const { return findings_; }  // A line on each of those files.

 private:
  void read(std::span<const RestartFile> files);
  std::string words_on(const RestartNotice& notice) const;
  void warn_once(const std::string& source, std::string warning);

  std::shared_ptr<const Network> network_;
  std::vector<std::optional<PublicKey>> maintainers_;
  Epoch open_;
  std::optional<SteadyTime> overdue_since_;
  bool is_stalled_ = false;
  bool has_few_pledges_ = false;
  std::vector<RestartFile> files_;
  std::vector<RestartNotice> notices_;  // Of those.
  std::vector<std::string> findings_;
  std::map<std::string, std::set<std::string>> warnings_;  // In this epoch, by the file that they are about.
};

}  // namespace driftway
