// One computer: it drives the real Protocol as the node's driver does, with a fake disk, clock and job scheduler.
#pragma once

#include "lab/sim/disk.h"
#include "lab/sim/fabric.h"
#include "lab/tricks/draw_digest.h"
#include "protocol/commit_queue.h"

namespace driftway::sim {

class Machine;

// What an operator sets. A change takes effect at the next start.
struct Installation {
  std::shared_ptr<const Network> network;
  NodeSettings settings;
  std::shared_ptr<const Directory> directory;
  Addresses addresses;  // Besides those of its relays.
  Line line;
  bool colludes = false;
  Families routed = kIpv4 | kIpv6;  // Its addresses of any other family are dead.
  bool accepts_links = true;        // Or else a firewall lets in only probes.
};

// What lies outside a machine, apart from the network.
class Surroundings {
 public:
  virtual ~Surroundings() = default;
  virtual std::unique_ptr<Protocol> corrupt(Machine& machine, std::unique_ptr<Protocol> honest) = 0;
  virtual ProbeResults probe(Machine& machine, const ProbePlan& plan) = 0;
  // Each is called at most once for a step. The first comes when others could learn of it, or it is synced.
  virtual void on_outcome(Machine& machine, std::span<const Write> writes) = 0;
  virtual void on_commit(Machine& machine, std::span<const Write> writes) = 0;
  virtual void on_send(Machine& machine, const Bytes& message) = 0;
  virtual void on_invalid_message(Machine& machine, LinkId link) = 0;
};

enum class CrashPoint : std::uint8_t { kBeforeSync, kAfterSync, kWhileSending };

// Cuts the power at the end of a commit.
struct Trap {
  CrashPoint point{};
  std::uint32_t commits_to_pass = 0;
  std::function<void()> then;
};

class Machine {
 public:
  Machine(Host its_host, Installation its_installation, Timeline& timeline, Fabric& fabric, Surroundings& surroundings);

  void prepare(Origin origin);  // As `init`, or with kRecovered as `run --recover`.
  void start();                 // Does nothing if it is up.
  void kill() { stop("is killed", true); }
  void lose_power() { stop("loses power", false); }
  void restart();
  void pause();
  void resume();
  void set_directory(std::shared_ptr<const Directory> directory);

  void deliver(Event event);
  std::optional<Admission> submit(const Bytes& report);           // Empty if the machine does not answer.
  std::optional<Admission> endorse(const RestartRecord& record);  // Likewise.

  bool is_up() const { return protocol_ != nullptr; }
  bool is_running() const { return is_up() && !paused_; }
  bool is_honest() const { return !installation.colludes; }
  std::set<PublicKey> keys() const;
  bool hosts(const PublicKey& key) const;
  bool holds_back(const PublicKey& key) const;  // By its disk: it hosts the key, and may not vote for it.
  bool holds_any_back() const;
  bool answers_probes(Epoch epoch) const { return is_running() && probing_ == epoch; }
  NodeView view() const { return protocol_->view(); }
  Head head() const { return disk.load<Head>(Table::kHead).value(); }

  const Host host;
  Installation installation;
  Disk disk;
  bool disk_is_full = false;
  std::optional<Trap> trap;
  Milliseconds clock_error{};
  Time steady_lag{};  // For which the steady clock has stood still.
  Time extra_judging_time{};
  Time extra_job_time{};
  Time extra_sync_time{};  // Of every commit.

 private:
  struct UnsyncedStep {
    std::uint64_t number = 0;
    std::vector<Write> writes;
    bool is_known = false;
  };

  void stop(std::string_view why, bool closes_links);
  void later(Time time, std::function<void()> action);  // Unless the machine stops first.
  std::optional<Admission> step(Event event);
  bool takes_events() const { return is_running() && !commits_->is_full(); }
  void take_backlog();
  void advance_commits();
  void sync();
  void end_commit();
  void make_known(std::uint64_t last_step);
  void send(const std::vector<Send>& sends);
  void act(Effects& effects);
  Time true_time_of(SteadyTime time) const;
  void end_probing_at(SteadyTime ends, ProbePlan plan);
  void wake_at(Time time);

  Timeline& timeline_;
  Fabric& fabric_;
  Surroundings& surroundings_;
  std::optional<CommitQueue> commits_;
  std::span<const Write> committing_;
  Time commit_takes_{};
  bool commit_is_done_ = false;  // And the machine was paused before it could notice.
  std::deque<UnsyncedStep> unsynced_;
  std::unique_ptr<Protocol> protocol_;
  std::uint64_t boots_ = 0;
  bool paused_ = false;
  std::deque<Event> backlog_;
  Time wake_at_{};
  std::optional<Time> alarm_;
  std::optional<Epoch> probing_;
  std::uint64_t plans_ = 0;
  std::uint64_t invalid_messages_ = 0;
};

}  // namespace driftway::sim
