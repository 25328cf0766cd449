#include "lab/cluster/supervisor.h"

#include <csignal>
#include <fstream>

#include "files/whole_file.h"
#include "lab/cluster/download.h"
#include "lab/cluster/failed_epoch.h"
#include "lab/cluster/seat_faults.h"
#include "lab/cluster/summary.h"
#include "store/sqlite_store.h"

namespace driftway::lab {
namespace {

constexpr Milliseconds kIdleLook{500};
constexpr Milliseconds kEagerLook{50};  // While a verdict is due. It bounds the error in the wait.
constexpr Seconds kRestartDelay{1};
constexpr Seconds kLongestDownload{5};
constexpr Seconds kLongestShutdown{20};
constexpr std::uint32_t kMostCrashes = 3;

Milliseconds time_of(double seconds) { return Milliseconds{std::llround(seconds * 1000)}; }

NodeRecord record_so_far(const Network& network, NodeIndex node, const NodePaths& paths) {
  if (!std::filesystem::exists(paths.record)) return {.network = to_hex(network.id), .node = node};
  NodeRecord record = read_record(paths.record);
  if (record.network != to_hex(network.id)) throw Error("{} is of another run", paths.record.string());
  record.finished = false;
  ++record.restarts;
  return record;
}

// As the history check reads it. Without `down_seconds` the node never returns.
void note_kill(const NodePaths& paths, NodeIndex node, WallTime at, std::optional<double> down_seconds) {
  const double start = std::chrono::duration<double>(at.time_since_epoch()).count();
  std::ofstream(std::filesystem::path(paths.record).replace_extension("faults"), std::ios::app)
      << fmt::format(R"({{"kind": "down", "nodes": [{}], "start": {:.3f}{}}})", node, start,
                     down_seconds ? fmt::format(R"(, "end": {:.3f})", start + *down_seconds) : "")
      << '\n';
}

// For which the plan's loss may stop the log.
Milliseconds planned_stall(const Plan& plan) {
  const LossPlan& loss = plan.loss;
  if (loss.restart_at == 0) return Seconds{loss.back_after_seconds};
  return time_of((loss.restart_at - loss.epoch().value + kMostEpochsToRestart) * plan.epoch_seconds);
}

void add_steps(NodeRecord& record, const Layout& layout, const NodePaths& paths) {
  if (record.epochs.empty()) return;
  const std::string log = read_file(paths.log);
  for (EpochRecord& served : record.epochs) {
    const WallTime close{Milliseconds{served.closed_at_ms}};
    for (const auto& [step, ms] : steps_in(log, {served.epoch}).value_or(StepsMs{})) {
      served.steps_ms[step] = ms - clock_error(layout, record.node, close).count();
    }
    served.steps_ms["served"] = time_of(served.wait_seconds).count();
  }
}

}  // namespace

Supervisor::Supervisor(const Layout& layout, const Network& network, NodeIndex node, NodePaths paths, bool recovered,
                       Seconds patience)
    : layout_(layout),
      node_(node),
      paths_(std::move(paths)),
      patience_(patience + planned_stall(layout.plan())),
      recovered_(recovered),
      inspector_(layout, network, paths_),
      seen_{.record = record_so_far(network, node, paths_)},
      earlier_usage_(seen_.record.usage),
      last_progress_(std::max(now(), layout.plan().first_close())),
      published_(seen_),
      thread_([this](const std::stop_token& stop) { supervise(stop); }) {}

Sighting Supervisor::sighting() const {
  const std::scoped_lock lock(mutex_);
  return published_;
}

NodeRecord Supervisor::finish() {
  stop();
  thread_.join();
  return seen_.record;
}

void Supervisor::supervise(const std::stop_token& stop) {
  NodeRecord& record = seen_.record;
  try {
    while (!stop.stop_requested()) {
      strike();
      suffer_the_loss();
      keep_running();
      watch_status();
      if (!seen_.done) watch_verdict(stop);
      publish();
      std::this_thread::sleep_until(next_look());
    }
    shut_down();
    add_steps(record, layout_, paths_);
    if (served_all_) inspector_.check_disk(record.epochs);
    record.finished = served_all_;
  } catch (const std::exception& failure) {
    record.faults.emplace_back(failure.what());
    shut_down();
  }
  seen_.done = true;
  publish();
  write_record(paths_.record, record);
}

void Supervisor::keep_running() {
  NodeRecord& record = seen_.record;
  if (const std::optional<Exit> exit = process_ ? process_->wait({}) : std::nullopt) {
    went_down(kRestartDelay);
    if (exit->crashed()) {
      record.faults.push_back(fmt::format("it crashed with {}: see {}", exit->text(), paths_.log.string()));
      if (++crashes_ == kMostCrashes) throw Error("it was given up");
    }
  }
  if (!seen_.status) last_down_ = now();
  if (process_ || now() < starts_at_) return;

  if (starts_at_ != WallTime{}) ++record.restarts;
  record.store_was_made = record.store_was_made || store_exists(paths_.store);
  std::vector<std::string> command = node_command(paths_, node_);
  if (recovered_ || !record.store_was_made) command.emplace_back(recovered_ ? "--recovered" : "--new");
  process_.emplace(command, paths_.log, paths_.log);
  seen_.process = process_->id();
}

void Supervisor::went_down(Milliseconds for_time) {
  process_.reset();
  seen_.status.reset();
  earlier_usage_ = seen_.record.usage;
  starts_at_ = now() + for_time;
}

// When one of the plan's moments comes in the epoch that the node is in. Empty once it has been dealt with.
std::optional<WallTime> Supervisor::moment_time(std::size_t moment) const {
  const Plan& plan = layout_.plan();
  if (!seen_.status) return std::nullopt;
  const Epoch epoch = seen_.status->epoch;
  if (epoch == Epoch{0} || !plan.faults.strike_in(epoch) || epoch.value > plan.epochs) return std::nullopt;
  if (plan.loss.needs_restart_by(epoch) || moments_past_.contains({epoch, moment})) return std::nullopt;
  const WallTime time = seen_.status->closes_at + time_of((plan.faults.kill_at[moment] - 1) * plan.epoch_seconds);
  return time > last_down_ ? std::optional(time) : std::nullopt;
}

void Supervisor::strike() {
  const FaultPlan& faults = layout_.plan().faults;
  for (std::size_t moment = 0; moment < faults.kill_at.size(); ++moment) {
    if (now() < moment_time(moment).value_or(WallTime::max())) continue;
    moments_past_.emplace(seen_.status->epoch, moment);
    if (seen_.status->leads || std::ranges::count(layout_.victims(seen_.status->epoch, moment), node_) > 0) {
      ++seen_.record.kills;
      if (seen_.status->leads) ++seen_.record.leader_kills;
      note_kill(paths_, node_, now(), faults.down_seconds);
      went_down(time_of(faults.down_seconds));
    }
  }
}

void Supervisor::suffer_the_loss() {
  const Plan& plan = layout_.plan();
  if (!layout_.machine(node_).is_lost || now() < plan.loss_time() || std::exchange(was_lost_, true)) return;
  ++seen_.record.kills;
  const std::uint32_t away = plan.loss.back_after_seconds;
  note_kill(paths_, node_, now(), away > 0 ? std::optional<double>(away) : std::nullopt);
  went_down(Seconds{plan.loss.back_after_seconds});
  if (plan.loss.back_after_seconds > 0) return;
  starts_at_ = WallTime::max();
  seen_.done = true;
}

void Supervisor::watch_status() {
  std::optional<NodeStatus> status = process_ ? fetch_status(layout_.local_http(node_)) : std::nullopt;
  if (!status) return;
  NodeRecord& record = seen_.record;
  record.store_was_made = true;
  recovered_ = false;
  record.counters = status->counters;
  record.peak_memory_bytes = std::max(record.peak_memory_bytes, process_->peak_memory_bytes().value_or(0));
  if (const std::optional<double> cpu_seconds = process_->cpu_seconds()) {
    record.usage = earlier_usage_ + Usage{*cpu_seconds, status->traffic_bytes()};
  }
  if (status->has_seat) seated_.insert(status->epoch);
  seen_.status = std::move(status);
}

void Supervisor::watch_verdict(const std::stop_token& stop) {
  const Plan& plan = layout_.plan();
  NodeRecord& record = seen_.record;
  const std::size_t place = record.epochs.size();
  const Epoch epoch = plan.epoch_at(place);
  // An epoch that follows a stall may be half as long again.
  if (now() > last_progress_ + time_of(1.5 * plan.epoch_seconds + plan.deadline_seconds) + patience_) {
    throw Error("it did not serve epoch {} in time", std::min(epoch, plan.epoch_at(plan.epochs)).value);
  }
  if (!seen_.status) return;
  if (place > plan.epochs) return fetch_again();
  if (seen_.status->epoch <= epoch && now() < seen_.status->closes_at) return;
  const auto fetch_as_a_client = [&] {
    const std::string path = fmt::format("/v1/epochs/{}/refresh/1", epoch.value);
    if (!fetched_at_ && try_download(layout_.local_http(node_), path, kLongestDownload)) fetched_at_ = now();
  };
  fetch_as_a_client();
  std::optional<std::string> verdict = try_download(layout_.local_http(node_), verdict_path(epoch), kLongestDownload);
  if (!verdict) return;

  last_progress_ = now();
  fetch_as_a_client();
  EpochRecord served = inspector_.examine(epoch, *verdict, last_progress_);
  if (const std::optional<WallTime> at = std::exchange(fetched_at_, {})) {
    served.steps_ms["fetched"] = (time_of(served.wait_seconds) + (*at - last_progress_)).count();
  }
  served.was_down = last_down_ >= last_progress_ - time_of(served.wait_seconds);
  served.had_seat = seated_.contains(epoch);
  served.usage_so_far = record.usage;
  served.probe_error_us = read_probe_errors(paths_.probe_errors, epoch);
  collect_surge();
  record.epochs.push_back(std::move(served));
  if (plan.time_sheets) add_steps(record, layout_, paths_);  // So that a run can be read while it goes on.
  write_record(paths_.record, record);
  if (!broken_in(plan, summarize_epoch(plan, place, std::span(&record, 1))).empty()) keep_failed_epoch(paths_, epoch);
  if (epoch.value > 0 && plan.downloads > 0) {
    surge_ = std::async(std::launch::async, run_clients, std::cref(layout_), node_, epoch, std::move(*verdict), stop);
  }
}

// Whatever befell the node since, it must still serve what it served.
void Supervisor::fetch_again() {
  if (surge_.valid() && surge_.wait_for(Seconds{0}) != std::future_status::ready) return;
  for (const EpochRecord& served : seen_.record.epochs) {
    const auto verdict = try_download(layout_.local_http(node_), verdict_path({served.epoch}), kLongestDownload);
    if (!verdict) return;
    if (verdict_name(*verdict) != served.verdict) throw Error("its verdict of epoch {} has changed", served.epoch);
  }
  seen_.done = served_all_ = true;
}

void Supervisor::collect_surge() {
  if (!surge_.valid()) return;
  Surge surge = surge_.get();
  NodeRecord& record = seen_.record;
  record.epochs.back().download_ms = std::move(surge.download_ms);
  record.epochs.back().failed_downloads = surge.failed;
  if (surge.wrong > 0) record.faults.push_back(fmt::format("{} of its clients got another verdict", surge.wrong));
}

void Supervisor::shut_down() {
  collect_surge();
  if (!process_) return;
  process_->signal(SIGTERM);
  const std::optional<Exit> exit = process_->wait(kLongestShutdown);
  if (!exit || exit->crashed()) {
    seen_.record.faults.push_back(fmt::format("it did not shut down cleanly: see {}", paths_.log.string()));
  }
  went_down({});
}

void Supervisor::publish() {
  const std::scoped_lock lock(mutex_);
  published_ = seen_;
}

WallTime Supervisor::next_look() const {
  if (!seen_.status) return now() + kEagerLook;
  const bool behind = seen_.status->epoch > layout_.plan().epoch_at(seen_.record.epochs.size());
  WallTime next = now() + kIdleLook;
  if (!seen_.done) next = behind ? now() + kEagerLook : std::clamp(seen_.status->closes_at, now() + kEagerLook, next);
  for (std::size_t moment = 0; moment < layout_.plan().faults.kill_at.size(); ++moment) {
    next = std::min(next, moment_time(moment).value_or(next));
  }
  return next;
}

}  // namespace driftway::lab
