#include "node/driver.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/large_chore.h"
#include "base/parallel.h"
#include "base/random.h"
#include "base/thread_name.h"
#include "config/node_files.h"
#include "files/claim_csv.h"

namespace driftway {
namespace {

constexpr Milliseconds kLongestViewLag{100};
constexpr Milliseconds kPoll{250};  // For a new directory, and to tell idleness from a stall.
constexpr Seconds kViewLife{8};
constexpr Seconds kLongestWrite{20};
constexpr Seconds kShortestStall{1};  // About as long as a seal takes to reach every node.
constexpr Seconds kLongestSubmissionWait{5};
constexpr Milliseconds kBetweenLooksForStop{50};
constexpr std::size_t kMostWaitingSubmissions = 16;
constexpr std::size_t kLargeStateBytes = 8 << 20;
constexpr Seconds kShortestSleep{5};

// Unlike steady time, it counts while the machine is suspended.
Milliseconds time_since_boot() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return Seconds{time.tv_sec} + std::chrono::floor<Milliseconds>(std::chrono::nanoseconds{time.tv_nsec});
}

NodeSettings settings_of(const NodeConfig& config) {
  NodeSettings settings{.seeds = config.seeds,
                        .families = config.families() != 0 ? config.families() : Families{kIpv4 | kIpv6},
                        .archive = config.archive,
                        .recent_epochs = config.recent_epochs,
                        .checkpoint = config.checkpoint,
                        .spare_mbit = config.http_mbit};
  const std::vector<SecretKey> keys = read_keys_of(config);
  for (const RelayConfig& relay : config.relays) {
    if (const auto problem = claim_problem(relay.description.claim)) {
      spdlog::warn("relay {:?} cannot be verified: {}", relay.description.id, *problem);
    }
    settings.relays.push_back({keys[settings.relays.size()], relay.description, relay.leaving});
  }
  return settings;
}

}  // namespace

Driver::Driver(const NodeConfig& config, Environment& environment)
    : environment_(environment),
      store_(*environment.store),
      followed_directory_(directory_feeds(config, environment.network.get())),
      directory_{followed_directory_.latest().directory},
      restart_trigger_(environment.network, directory_feeds(config, environment.network.get())),
      commits_(store_),
      committer_(store_, [this](std::exception_ptr cause) {
        inbox_.send([failure = std::move(cause)] {
          if (failure) std::rethrow_exception(failure);
        });
      }) {
  NodeSettings settings = settings_of(config);
  std::vector<ProbeHost> hosts;
  std::vector<PublicKey> keys;
  hosts.reserve(config.relays.size());
  for (std::size_t index = 0; index < config.relays.size(); ++index) {
    hosts.push_back({settings.relays[index].key, config.probe_sockets(config.relays[index])});
    keys.push_back(hosts.back().key.public_key());
  }
  former_port_ = {config.peer_listen, std::move(keys)};
  probes_.emplace(
      std::move(hosts), environment.datagrams,
      [this](ProbeResults results) {
        post(std::move(results));
        inbox_.send([this] { log_probe_warning(); });
      },
      Pacing{.machine_questions_per_second = config.probes_per_second});
  protocol_ = environment.protocol(
      {environment.network, std::move(settings), directory_.directory, commits_, system_entropy()});
  published_.view = std::make_shared<const NodeView>(protocol_->view());

  add_counters([this] { return counters_; });
  add_counters([this] { return probes_->counters(); });
  add_counters([this] { return environment_.links->counters(); });
  for (std::uint32_t worker = 0; worker < config.worker_threads; ++worker) {
    for (Channel<Job>* queue : {&jobs_, &judgings_}) {
      workers_.emplace_back([this, queue, threads = config.worker_threads](const std::stop_token& stop) {
        name_this_thread(queue == &judgings_ ? "judge" : "jobs");
        loop_threads = threads;
        work(*queue, stop);
      });
    }
  }
}

Driver::~Driver() { environment_.links->stop(); }

void Driver::add_counters(std::function<std::map<std::string, std::uint64_t>()> source) {
  counter_sources_.push_back(std::move(source));
}

// It seals nothing, so its view need not wait for its writes.
void Driver::begin() {
  if (std::exchange(has_begun_, true)) return;
  environment_.links->start(*this);
  step(Tick{});
  Snapshot first = take_snapshot();
  const std::lock_guard lock(view_mutex_);
  published_ = std::move(first);
}

void Driver::run(const std::stop_token& stop) {
  const std::shared_ptr<void> mark_stopped(nullptr, [this](void*) { has_stopped_ = true; });
  begin();
  environment_.on_ready();
  ran_at_ = environment_.clock->now().steady;
  for (SteadyTime poll_at; !stop.stop_requested();) {
    // At most one tick between two events, so that neither kind can starve the other.
    const std::optional<Task> task =
        inbox_.receive(stop, guests_.empty() ? std::min({wake_at_, view_due_at_, poll_at}) : SteadyTime{});
    if (task) (*task)();
    guests_.take_turn(!task);
    // Ahead of the inbox, because a vote may be waiting for it.
    if (commit_.valid() && commit_.wait_for(Seconds{0}) == std::future_status::ready) end_commit();
    const SteadyTime now = environment_.clock->now().steady;
    if (now - ran_at_.load() > kShortestStall) end_stall();
    ran_at_ = now;
    if (now >= wake_at_) step(Tick{});
    if (now >= poll_at) {
      poll_at = now + kPoll;
      check_directory();
      check_restart();
      check_former_port();
      for (const Key& key : store_.take_rotten()) step(FoundRotten{key});
    }
    if (now >= view_due_at_) publish_view();
  }
}

void Driver::end_stall() {
  step(Tick{.after_stall = true});
  {
    const std::lock_guard lock(view_mutex_);
    if (may_be_overtaken(*published_.view)) published_.taken_at -= kViewLife;
  }
  publish_view();
}

// Whether it is late enough for the network to have sealed an epoch that the view lacks.
bool Driver::may_be_overtaken(const NodeView& view) const {
  const Seconds later = view.stage == Stage::kSealed ? environment_.network->genesis.epoch_length : Seconds{};
  return environment_.clock->now().wall >= view.closes_at + later;
}

std::optional<Admission> Driver::step(Event event) {
  while (commits_.is_full()) end_commit();
  const Now now = environment_.clock->now();
  const Milliseconds asleep = time_since_boot() - now.steady.time_since_epoch();
  if (asleep > std::exchange(time_asleep_, asleep).value_or(asleep) + kShortestSleep) {
    step(Tick{.after_sleep = true});
    return step(std::move(event));
  }
  const auto* received = std::get_if<Received>(&event);
  const std::optional<LinkId> source = received == nullptr ? std::nullopt : std::optional(received->link);
  Effects effects = protocol_->step(now, std::move(event));
  if (source) guests_.set_place(*source, effects.link_has_place);
  ++counters_["steps"];
  view_due_at_ = view_checked_at_ + kLongestViewLag;
  for (const auto& [key, value] : effects.writes) {
    if (key.table == Table::kState && value && value->size() >= kLargeStateBytes) large_state_ = key;
  }
  commits_.add(effects);
  advance_commits();

  for (const Endpoint& remote : effects.dials) environment_.links->dial(remote);
  for (Job& job : effects.jobs) {
    if (large_state_ && !job.judges) {
      held_jobs_.push_back(std::move(job));
    } else {
      (job.judges ? judgings_ : jobs_).send(std::move(job));
    }
  }
  if (effects.probe_plan) probes_->start(std::move(*effects.probe_plan));
  for (const std::string& notice : effects.notices) spdlog::info("{}", notice);
  for (const std::string& warning : effects.warnings) spdlog::warn("{}", warning);
  wake_at_ = std::min(effects.wake_at, now.steady + std::chrono::days{1});  // Nanoseconds must be able to hold it.
  return std::move(effects.admission);
}

bool Driver::view_leads_store() const {
  return commits_.is_unsynced({Table::kHead}) || commits_.is_unsynced({Table::kTable});
}

void Driver::advance_commits() {
  if (const std::span<const Write> writes = commits_.begin_commit(); !writes.empty()) {
    commit_ = committer_.commit(writes);
    if (view_leads_store()) committing_ = take_snapshot();
  }
  while (std::optional<CommitQueue::Output> output = commits_.release()) {
    std::vector<std::pair<LinkId, std::shared_ptr<const Bytes>>> messages;
    messages.reserve(output->sends.size());
    for (Send& send : output->sends) messages.emplace_back(send.link, std::move(send.message));
    if (!messages.empty()) environment_.links->send_together(std::move(messages));
    for (const LinkId link : output->closes) environment_.links->close(link);
  }
}

void Driver::end_commit() {
  commits_.end_commit(commit_.get());
  ++counters_["store_commits"];
  if (large_state_ && !commits_.is_unsynced(*large_state_)) {
    large_state_.reset();
    for (Job& job : std::exchange(held_jobs_, {})) jobs_.send(std::move(job));
  }
  if (committing_) {
    const std::lock_guard lock(view_mutex_);
    published_ = *std::exchange(committing_, {});
  }
  advance_commits();
  publish_view();
}

void Driver::work(Channel<Job>& queue, const std::stop_token& stop) {
  while (std::optional<Job> job = queue.receive(stop)) {
    std::exception_ptr cause;
    try {
      const std::unique_lock turn(large_chore, std::try_to_lock);  // It waits for no chore, and none begins meanwhile.
      if (job->judges) make_room_();
      post((*job)());
    } catch (...) {
      cause = std::current_exception();
    }
    if (cause) inbox_.send([failure = std::move(cause)] { std::rethrow_exception(failure); });
  }
}

// A short window is measured again, so an epoch may have several results.
void Driver::log_probe_warning() {
  const std::string warning = probes_->warning();
  const Epoch epoch = protocol_->view().epoch;
  if (!warning.empty() && std::exchange(probes_warned_in_, epoch) != epoch) spdlog::warn("{}", warning);
}

void Driver::check_directory() {
  const FollowedDirectory::Reading before = std::exchange(directory_, followed_directory_.latest());
  if (directory_.problem != before.problem && !directory_.problem.empty()) {
    ++counters_["directory_errors"];
    spdlog::warn("keeping the last good directory: {}", directory_.problem);
  }
  if (directory_.directory == before.directory) return;
  spdlog::info("the directory now lists {} relays", directory_.directory->by_id.size());
  step(DirectoryChanged{directory_.directory});
}

void Driver::check_restart() {
  const std::shared_ptr<const NodeView> seen = view();
  restart_trigger_.see(*seen, environment_.clock->now());
  const bool is_stalled = restart_trigger_.is_stalled(seen->epoch);
  if (is_stalled != seen->restart.is_stalled) publish_view();
  const auto record = restart_trigger_.due(*seen, followed_directory_.restart_files(is_stalled));
  if (record) restart_trigger_.on_answer(*record, step(Endorse{*record}).value());
}

void Driver::check_former_port() {
  std::vector<Endpoint> endpoints = former_port_.endpoints(*view(), environment_.clock->now());
  if (!std::exchange(listens_at_former_port_, !endpoints.empty())) {
    if (endpoints.empty()) return;
    spdlog::info("peers still dial port {}: listening there too if it is free, until the log has the new one",
                 endpoints.front().port);
  }
  environment_.links->also_listen(std::move(endpoints));
}

Driver::Snapshot Driver::take_snapshot() const {
  auto view = std::make_shared<NodeView>(protocol_->view());
  view->restart.is_stalled = restart_trigger_.is_stalled(view->epoch);
  if (view->restart.is_stalled) view->restart.files = restart_trigger_.findings();
  view->probe_warning = probes_->warning();
  if (!directory_.most_are_sound) view->directory_problem = directory_.problem;
  if (const auto& edition = directory_.edition) view->directory_dates = {edition->published_at, edition->valid_until};
  for (const auto& source : counter_sources_) {
    for (const auto& [name, value] : source()) view->counters[name] += value;
  }
  return {std::move(view), environment_.clock->now().steady};
}

void Driver::publish_view() {
  Snapshot present = take_snapshot();
  view_checked_at_ = present.taken_at;
  view_due_at_ = present.taken_at + kViewLife / 2;
  const std::lock_guard lock(view_mutex_);
  if (!view_leads_store()) {
    published_ = std::move(present);
  } else if (!present.view->caught_up) {
    published_.taken_at = present.taken_at - kViewLife;
  }
}

std::shared_ptr<const NodeView> Driver::view() const {
  const std::lock_guard lock(view_mutex_);
  const SteadyTime now = environment_.clock->now().steady;
  const bool may_miss_a_seal = now - ran_at_.load() > kShortestStall && may_be_overtaken(*published_.view);
  const Milliseconds writing_for = committer_.busy_for();
  if (now < published_.taken_at + kViewLife && !may_miss_a_seal && writing_for < kLongestWrite) return published_.view;
  // The process was paused, its disk hangs, or it has found itself behind. The network may have moved on.
  auto stale = std::make_shared<NodeView>(*published_.view);
  stale->caught_up = false;
  if (writing_for >= kLongestWrite) {
    stale->disk_hangs_for = std::chrono::floor<Seconds>(writing_for);
    stale->voting = false;
    stale->abstains_because = "it waits for its disk";
  }
  return stale;
}

std::optional<Admission> Driver::submit(Bytes report) {
  return ask([this, report = std::move(report)] {
    std::optional<Admission> admission = step(Submitted{report});
    if (admission && admission->kind == Admission::Kind::kSealed &&
        commits_.is_unsynced({Table::kSeal, body_of<Report>(report).epoch})) {
      admission->kind = Admission::Kind::kPending;
    }
    return admission;
  });
}

std::optional<Admission> Driver::endorse(RestartRecord record) {
  return ask([this, record = std::move(record)] {
    std::optional<Admission> admission = step(Endorse{record});
    while (commit_.valid()) end_commit();
    return admission;
  });
}

std::optional<Admission> Driver::ask(std::function<std::optional<Admission>()> question) {
  if (has_stopped_ || waiting_submissions_ >= kMostWaitingSubmissions) return std::nullopt;
  ++waiting_submissions_;
  const auto answer = std::make_shared<std::promise<std::optional<Admission>>>();
  auto answered = answer->get_future();
  inbox_.send([this, answer, question = std::move(question)] {
    --waiting_submissions_;
    answer->set_value(question());
  });
  for (Milliseconds waited{}; waited < kLongestSubmissionWait && !has_stopped_; waited += kBetweenLooksForStop) {
    if (answered.wait_for(kBetweenLooksForStop) == std::future_status::ready) return answered.get();
  }
  return std::nullopt;
}

void Driver::post(Event event) {
  inbox_.send([this, event = std::move(event)]() mutable { step(std::move(event)); });
}

void Driver::post_from(LinkId link, Task task) {
  inbox_.send([this, link, task = std::move(task)]() mutable { guests_.run_or_queue(link, std::move(task)); });
}

void Driver::opened(LinkId link, const Endpoint& remote, bool dialled) {
  if (!dialled) return post_from(link, [this, link, remote] { step(LinkOpened{.link = link, .from = remote.ip}); });
  inbox_.send([this, link, remote] {
    guests_.set_place(link, true);
    step(LinkOpened{link, remote});
  });
}

void Driver::dial_failed(const Endpoint& remote) { post(DialFailed{remote}); }

void Driver::closed(LinkId link) {
  post_from(link, [this, link] {
    guests_.set_place(link, false);
    step(LinkClosed{link});
  });
}

void Driver::received(LinkId link, Bytes message) {
  post_from(link, [this, link, message = std::move(message)]() mutable {
    step(Received{link, std::move(message)});
    environment_.links->consumed(link);
  });
}

}  // namespace driftway
