#include "lab/sim/machine.h"

#include "protocol/revival.h"

namespace driftway::sim {
namespace {

// A real steady clock does not start at zero either.
constexpr SteadyTime kSteadyBeginning{std::chrono::hours{1}};
constexpr Time kUsualJobTime{30};
constexpr Time kUsualSyncTime{10};

}  // namespace

Machine::Machine(Host its_host, Installation its_installation, Timeline& timeline, Fabric& fabric,
                 Surroundings& surroundings)
    : host(its_host),
      installation(std::move(its_installation)),
      timeline_(timeline),
      fabric_(fabric),
      surroundings_(surroundings) {}

std::set<PublicKey> Machine::keys() const {
  std::set<PublicKey> keys;
  for (const HostedRelay& relay : installation.settings.relays) keys.insert(relay.key.public_key());
  return keys;
}

void Machine::prepare(Origin origin) {
  disk.commit(prepare_store(*installation.network, disk, origin, draw_digest(timeline_.dice), keys()));
}

void Machine::start() {
  if (is_up()) return;
  timeline_.note("node {} starts", host);
  protocol_ = make_protocol(installation.network, installation.settings, installation.directory, commits_.emplace(disk),
                            draw_digest(timeline_.dice), [this] { return draw_digest(timeline_.dice); });
  if (installation.colludes) protocol_ = surroundings_.corrupt(*this, std::move(protocol_));
  std::vector<Addresses> addresses{installation.addresses};
  for (const HostedRelay& relay : installation.settings.relays) addresses.push_back(relay.description.addresses);
  for (Addresses& each : addresses) each = each.only(installation.routed);
  fabric_.attach(host, std::move(addresses), installation.line, installation.accepts_links);
  step(Tick{});
}

void Machine::stop(std::string_view why, bool closes_links) {
  if (!is_up()) return;
  timeline_.note("node {} {}", host, why);
  protocol_.reset();
  committing_ = {};
  commit_is_done_ = false;
  unsynced_.clear();
  commits_.reset();
  ++boots_;
  paused_ = false;
  backlog_.clear();
  alarm_.reset();
  probing_.reset();
  invalid_messages_ = 0;
  fabric_.detach(host, closes_links);
}

void Machine::restart() {
  kill();
  start();
}

void Machine::pause() {
  if (!is_running()) return;
  timeline_.note("node {} is paused", host);
  paused_ = true;
}

void Machine::resume() {
  if (!std::exchange(paused_, false)) return;
  timeline_.note("node {} resumes", host);
  backlog_.emplace_front(Tick{.after_stall = true});
  if (std::exchange(commit_is_done_, false)) end_commit();
  take_backlog();
}

void Machine::take_backlog() {
  while (!backlog_.empty() && takes_events()) {
    Event event = std::move(backlog_.front());
    backlog_.pop_front();
    step(std::move(event));
  }
}

void Machine::set_directory(std::shared_ptr<const Directory> directory) {
  installation.directory = directory;
  deliver(DirectoryChanged{std::move(directory)});
}

bool Machine::hosts(const PublicKey& key) const {
  return std::ranges::any_of(installation.settings.relays,
                             [&](const HostedRelay& relay) { return relay.key.public_key() == key; });
}

bool Machine::holds_back(const PublicKey& key) const {
  const Head stored = head();
  return hosts(key) && (stored.quarantine || (stored.hosted && !std::ranges::binary_search(*stored.hosted, key)));
}

bool Machine::holds_any_back() const {
  return std::ranges::any_of(installation.settings.relays,
                             [&](const HostedRelay& relay) { return holds_back(relay.key.public_key()); });
}

void Machine::deliver(Event event) {
  if (is_up()) backlog_.push_back(std::move(event));
  take_backlog();
}

std::optional<Admission> Machine::submit(const Bytes& report) {
  return takes_events() ? step(Submitted{report}) : std::nullopt;
}

std::optional<Admission> Machine::endorse(const RestartRecord& record) {
  return takes_events() ? step(Endorse{record}) : std::nullopt;
}

void Machine::later(Time time, std::function<void()> action) {
  timeline_.at(time, [this, boot = boots_, action = std::move(action)] {
    if (boot == boots_) action();
  });
}

std::optional<Admission> Machine::step(Event event) {
  const auto* received = std::get_if<Received>(&event);
  const std::optional<LinkId> source = received != nullptr ? std::optional(received->link) : std::nullopt;
  Effects effects;
  try {
    const Time now = timeline_.now();
    effects = protocol_->step({kBeginning + now + clock_error, kSteadyBeginning + now - steady_lag}, std::move(event));
    for (const std::string& warning : effects.warnings) {
      if (warning.starts_with(kStartedAfresh)) throw Error("{}", warning);
    }
  } catch (const Violation&) {
    throw;
  } catch (const std::exception& failure) {
    throw Violation(fmt::format("node {} stopped by itself: {}", host, failure.what()));
  }
  if (is_honest()) {
    for (const std::string& notice : effects.notices) timeline_.note("node {}: {}", host, notice);
    for (const std::string& warning : effects.warnings) timeline_.note("node {} warns: {}", host, warning);
  }
  if (!effects.closes.empty()) {
    const std::uint64_t invalid = view().counters["invalid_messages"];
    if (std::exchange(invalid_messages_, invalid) != invalid)
      surroundings_.on_invalid_message(*this, source.value_or(effects.closes.front()));
  }
  UnsyncedStep unsynced{.writes = effects.writes};
  unsynced.number = commits_->add(effects);
  if (!unsynced.writes.empty()) unsynced_.push_back(std::move(unsynced));
  advance_commits();
  act(effects);
  return std::move(effects.admission);
}

void Machine::advance_commits() {
  if (const std::span<const Write> writes = commits_->begin_commit(); !writes.empty()) {
    committing_ = writes;
    commit_takes_ = extra_sync_time + timeline_.draw({}, kUsualSyncTime);
    later(timeline_.now() + commit_takes_, [this] { sync(); });
  }
  while (const std::optional<CommitQueue::Output> output = commits_->release()) {
    make_known(output->step);
    send(output->sends);
    for (const LinkId link : output->closes) fabric_.close(link);
  }
}

void Machine::sync() {
  if (disk_is_full) return stop("finds its disk full, and stops", true);
  std::optional<Trap> sprung;
  if (trap && trap->commits_to_pass-- == 0) sprung = std::exchange(trap, {});
  // Step by step, so that the checker sees what a later step of the same commit erases.
  while (!committing_.empty() && (!sprung || sprung->point != CrashPoint::kBeforeSync)) {
    const std::span<const Write> writes = committing_.first(unsynced_.front().writes.size());
    committing_ = committing_.subspan(writes.size());
    disk.commit(writes);
    surroundings_.on_commit(*this, writes);
    make_known(unsynced_.front().number);
    unsynced_.pop_front();
  }
  if (!sprung) {
    commit_is_done_ = paused_;
    if (!paused_) end_commit();
    return take_backlog();
  }
  if (sprung->point == CrashPoint::kWhileSending && !paused_) {
    commits_->end_commit(commit_takes_);
    std::vector<Send> sends;
    while (const std::optional<CommitQueue::Output> output = commits_->release()) {
      make_known(output->step);
      sends.insert(sends.end(), output->sends.begin(), output->sends.end());
    }
    sends.resize(timeline_.dice.below(sends.size() + 1));
    send(sends);
  }
  constexpr std::array kWhen{"loses power before a sync", "loses power after a sync", "loses power while sending"};
  stop(kWhen.at(static_cast<std::size_t>(sprung->point)), false);
  timeline_.after({}, std::move(sprung->then));
}

void Machine::end_commit() {
  commits_->end_commit(commit_takes_);
  advance_commits();
}

// A step that is still held back may rest on a vote of the node's own that a crash would undo.
void Machine::make_known(std::uint64_t last_step) {
  for (UnsyncedStep& unsynced : unsynced_) {
    if (unsynced.number > last_step) return;
    if (!std::exchange(unsynced.is_known, true)) surroundings_.on_outcome(*this, unsynced.writes);
  }
}

void Machine::send(const std::vector<Send>& sends) {
  const Bytes* previous = nullptr;
  for (const Send& sent : sends) {
    if (std::exchange(previous, sent.message.get()) != sent.message.get()) surroundings_.on_send(*this, *sent.message);
    fabric_.send(sent.link, sent.message);
  }
}

void Machine::act(Effects& effects) {
  for (const Endpoint& endpoint : effects.dials) fabric_.dial(host, endpoint);
  for (Job& job : effects.jobs) {
    const Time takes = timeline_.draw({}, kUsualJobTime + extra_job_time) + (job.judges ? extra_judging_time : Time{});
    later(timeline_.now() + takes, [this, job = std::move(job)] { deliver(job()); });
  }
  if (std::optional<ProbePlan>& plan = effects.probe_plan) {
    probing_ = plan->epoch;
    const bool loses_time = extra_job_time > Time{};
    const SteadyTime ends = plan->ends + (loses_time ? plan->overtime : Milliseconds{});
    end_probing_at(ends, std::move(*plan));
  }
  wake_at(true_time_of(effects.wake_at));
}

Time Machine::true_time_of(SteadyTime time) const { return time - kSteadyBeginning + steady_lag; }

void Machine::end_probing_at(SteadyTime ends, ProbePlan plan) {
  later(true_time_of(ends), [this, ends, number = ++plans_, plan = std::move(plan)] {
    if (number != plans_ || plan.starts >= plan.ends) return;
    true_time_of(ends) > timeline_.now() ? end_probing_at(ends, plan) : deliver(surroundings_.probe(*this, plan));
  });
}

// An alarm that rings too early is set again, which is cheaper than one alarm for every step.
void Machine::wake_at(Time time) {
  wake_at_ = std::max(time, timeline_.now());
  if (alarm_ && *alarm_ <= wake_at_) return;
  alarm_ = wake_at_;
  timeline_.at(wake_at_, [this] {
    if (alarm_ != timeline_.now()) return;
    alarm_.reset();
    wake_at_ <= timeline_.now() ? deliver(Tick{}) : wake_at(wake_at_);
  });
}

}  // namespace driftway::sim
