// Feeds events to the protocol on one thread, and carries out their effects.
//
// That thread reads the store, but does not wait for a sync: protocol/commit_queue.h says what does. HTTP clients read
// only what is synced, and are shown a new head or table only once it is. If a commit fails, `run` throws, and what
// waited for it is never sent.
#pragma once

#include <future>
#include <thread>

#include "node/channel.h"
#include "node/committer.h"
#include "node/followed_directory.h"
#include "node/former_port.h"
#include "node/guest_lane.h"
#include "node/node.h"
#include "node/probe_service.h"
#include "node/restart_trigger.h"
#include "node/watched_store.h"
#include "protocol/commit_queue.h"

namespace driftway {

class Driver final : private LinkHandler {
 public:
  Driver(const NodeConfig& config, Environment& environment);  // Reads the keys and binds the probe ports.
  ~Driver() override;

  // Takes the first step, unless it has. Only then does the view have the node's seats, and say why they abstain.
  void begin();
  void run(const std::stop_token& stop);

  // These are for other threads.
  const WatchedStore& store() const { return store_; }  // To be read instead of the environment's.
  std::shared_ptr<const NodeView> view() const;
  std::optional<Admission> submit(Bytes report);           // Empty if the node did not get to it in a few seconds.
  std::optional<Admission> endorse(RestartRecord record);  // Likewise. What it says is on the disk by then.

  // Adds to the view's counters. Call it before `run`; `source` must work until that returns.
  void add_counters(std::function<std::map<std::string, std::uint64_t>()> source);
  // Before `begin` too. It is called on each thread that is about to judge.
  void before_judging(std::function<void()> make_room) { make_room_ = std::move(make_room); }

 private:
  using Task = std::function<void()>;
  struct Snapshot {
    std::shared_ptr<const NodeView> view;
    SteadyTime taken_at;
  };

  void opened(LinkId link, const Endpoint& remote, bool dialled) override;
  void dial_failed(const Endpoint& remote) override;
  void received(LinkId link, Bytes message) override;
  void closed(LinkId link) override;

  std::optional<Admission> ask(std::function<std::optional<Admission>()> question);
  void post(Event event);
  void post_from(LinkId link, Task task);
  void work(Channel<Job>& queue, const std::stop_token& stop);
  std::optional<Admission> step(Event event);
  void end_stall();
  bool may_be_overtaken(const NodeView& view) const;
  bool view_leads_store() const;
  void advance_commits();
  void end_commit();
  void log_probe_warning();
  void check_directory();
  void check_restart();
  void check_former_port();
  Snapshot take_snapshot() const;
  void publish_view();

  Environment& environment_;
  WatchedStore store_;
  bool has_begun_ = false;
  FollowedDirectory followed_directory_;
  FollowedDirectory::Reading directory_;  // As the protocol and the log were last told.
  RestartTrigger restart_trigger_;
  FormerPort former_port_;
  bool listens_at_former_port_ = false;
  CommitQueue commits_;
  std::future<Milliseconds> commit_;  // The one under way.
  std::unique_ptr<Protocol> protocol_;
  SteadyTime wake_at_;
  std::optional<Milliseconds> time_asleep_;  // As of the last step.

  // Links bound their share of this by their read-ahead, and the protocol bounds its jobs and dials.
  Channel<Task> inbox_;
  GuestLane guests_;
  Channel<Job> jobs_;
  Channel<Job> judgings_;
  std::optional<Key> large_state_;  // While it is packed for the disk, the next schedule is not drawn beside it:
  std::vector<Job> held_jobs_;      // each takes over a kilobyte a relay.
  std::atomic<std::size_t> waiting_submissions_ = 0;
  std::atomic<bool> has_stopped_ = false;

  std::map<std::string, std::uint64_t> counters_;
  std::vector<std::function<std::map<std::string, std::uint64_t>()>> counter_sources_;
  std::function<void()> make_room_ = [] {};
  mutable std::mutex view_mutex_;
  Snapshot published_;
  std::optional<Snapshot> committing_;  // What will be true of the store after the commit under way.
  std::atomic<SteadyTime> ran_at_;      // When `run` last went round.
  SteadyTime view_checked_at_;
  SteadyTime view_due_at_;

  // Last, so that their threads end before anything that they use.
  Committer committer_;
  std::optional<Epoch> probes_warned_in_;
  std::optional<ProbeService> probes_;
  std::vector<std::jthread> workers_;
};

}  // namespace driftway
