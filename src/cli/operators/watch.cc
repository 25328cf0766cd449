// watch: follows the verdicts as a client does, and tells an operator what becomes of their relays.
#include "cli/common/client_options.h"
#include "cli/common/command.h"
#include "cli/common/ending_signals.h"
#include "cli/operators/commands.h"
#include "cli/operators/couriers.h"
#include "cli/operators/missed_verdicts.h"
#include "cli/operators/watch_metrics.h"
#include "client/system/follower.h"
#include "explain/offers.h"
#include "files/patient_read.h"
#include "node/logging.h"
#include "watch/rounds.h"

namespace driftway {
namespace {

constexpr Milliseconds kBetweenLooksOfWatch{200};
constexpr Milliseconds kBetweenLooksAtCouriers{2};
constexpr Seconds kLongestDelivery{65};  // A hook is ended after a minute. A webhook has --timeout more.
constexpr Seconds kLongestWaitForRefresh{40};
constexpr std::chrono::minutes kUsualStart{15};  // The first refresh may have many handovers to download.

struct WatchOptions {
  std::vector<std::string> relays;
  std::filesystem::path fleet;
  client::SessionOptions session;
  std::filesystem::path state;
  HttpOptions http;
  std::string format = "text";
  std::string hook;
  std::string webhook;
  std::string metrics;
  bool at_once = false;
  bool once = false;
  bool test = false;
};

using Couriers = std::map<std::string, std::unique_ptr<Courier>>;  // By channel.

Couriers couriers_of(const WatchOptions& options, WatchFolder& folder) {
  Couriers couriers;
  couriers["output"] = output_courier(options.format);
  if (!options.hook.empty()) {
    couriers["hook"] = hook_courier(options.hook, folder, options.test ? "test.json" : "message.json");
  }
  if (!options.webhook.empty()) {
    couriers["webhook"] =
        webhook_courier(options.http.egress(options.session.sources), options.webhook, Seconds{options.http.timeout_s});
  }
  return couriers;
}

// A watcher with its file and its couriers. It saves each message before it delivers it, if the disk allows.
class WatchRun {
 public:
  // To be made before the session refreshes.
  WatchRun(const WatchOptions& options, WatchFolder& folder, watch::Watched relays)
      : folder_(folder),
        file_(options.test ? "" : folder / "watch.json"),
        longest_delivery_(kLongestDelivery + Seconds{options.http.timeout_s}),
        couriers_(couriers_of(options, folder)),
        missed_(options.session, folder),
        watcher_(restored({.relays = std::move(relays), .tells_at_once = options.at_once})) {
    options.test ? watcher_.test(clock_.now().wall) : missed_.note_committee({watcher_.memory().epoch});
    if (!options.metrics.empty()) {
      metrics_.emplace(parse_option("--metrics", [&] { return parse_endpoint(options.metrics); }));
      metrics_->show(watcher_);
    }
  }

  // `newest` returns a checked verdict, or throws why there is none.
  void look(const std::function<std::shared_ptr<const client::Snapshot>()>& newest) {
    std::shared_ptr<const client::Snapshot> snapshot;
    client::Cause cause = client::Cause::kNoVerdict;
    try {
      snapshot = newest();
    } catch (const Error& failure) {
      cause = client::cause_of(failure);
      tell("there is no verdict: {}", failure.what());
    }
    const bool is_news = snapshot && shown_ != snapshot->verdict.epoch;
    if (is_news) last_news_at_ = clock_.now();
    const WallTime looked_at = now();
    if (snapshot) see(*snapshot, looked_at);
    watcher_.check_freshness(cause, looked_at);
    save();
    if (is_news && is_saved_) missed_.note_committee({watcher_.memory().epoch});
  }

  // A refresh that never ends, as on a disk that hangs, must not keep that from being told. But after a pause of this
  // process, the refresh needs its chance first.
  bool is_look_overdue() {
    const SteadyTime now = clock_.now().steady;
    const bool is_starting = !shown_ && this->now() < last_news_at_.wall + kUsualStart;
    if (is_starting || !watcher_.has_gone_stale(by_steady_clock())) {
      found_stale_at_.reset();
    } else if (!found_stale_at_) {
      found_stale_at_ = now;
    }
    return found_stale_at_ && now >= *found_stale_at_ + kLongestWaitForRefresh;
  }
  bool is_saved() const { return is_saved_; }

  // Moves every channel's messages on, without waiting. Returns whether any is still on its way.
  bool deliver() {
    bool is_busy = false;
    for (const auto& [channel, courier] : couriers_) is_busy |= carry(channel);
    return is_busy;
  }

  // Waits until each channel has been offered all its messages, and returns whether all were delivered. Once
  // `is_stopped`, it begins no more. It leaves none under way, which the next run would repeat, unless that hangs.
  bool finish(const std::function<bool()>& is_stopped) {
    std::set<std::string> going_on;
    for (const auto& [channel, courier] : couriers_) going_on.insert(channel);
    for (bool begins_more = true; !going_on.empty(); std::this_thread::sleep_for(kBetweenLooksAtCouriers)) {
      begins_more = begins_more && !is_stopped();
      std::erase_if(going_on, [&](const std::string& channel) {
        const auto since = under_way_since_.find(channel);
        if (since == under_way_since_.end()) return !begins_more || !carry(channel);
        const bool hangs = clock_.now().steady > since->second + longest_delivery_;
        return !carry(channel) || hangs;
      });
    }
    const std::size_t left = watcher_.undelivered();
    if (left != 0 && !file_.empty()) tell("messages that are kept for the next run to deliver: {}", left);
    return left == 0;
  }

 private:
  // The wall clock may be set back, and the steady one stands still in a suspend.
  WallTime by_steady_clock() const { return last_news_at_.wall + (clock_.now().steady - last_news_at_.steady); }
  WallTime now() const { return std::max(clock_.now().wall, by_steady_clock()); }

  // Moves the channel's round on, without waiting. Returns false once that is over.
  bool carry(const std::string& channel) {
    watch::Rounds& rounds = rounds_.try_emplace(channel, channel).first->second;
    Courier& courier = *couriers_.at(channel);
    if (!under_way_since_.contains(channel)) {
      const std::optional<watch::Message> message = rounds.next(watcher_, clock_.now().steady);
      if (!message) return !rounds.is_over();
      if (message->is_short)
        tell("the {} has not taken \"{}\", so it is offered a short form", channel, message->subject());
      courier.send(*message);
      under_way_since_[channel] = clock_.now().steady;
    }
    const Courier::Progress progress = courier.progress();
    if (progress == Courier::Progress::kOnItsWay) return true;
    under_way_since_.erase(channel);
    if (rounds.ended(watcher_, progress == Courier::Progress::kDelivered, clock_.now().steady)) save();
    return true;
  }

  watch::Watcher restored(watch::Watcher::Settings settings) const {
    for (const auto& [channel, courier] : couriers_) settings.channels.insert(channel);
    try {
      const std::optional<std::string> saved = patiently(file_, [](const auto& file) { return read_file(file); });
      require(saved != "", "it is empty");
      return {settings, saved.value_or("")};
    } catch (const std::runtime_error& cause) {  // To stop here would be a silence that nobody is told of.
      tell("starting afresh, since {} cannot be used: {}", file_.string(), cause.what());
    }
    std::error_code unmoved;
    std::filesystem::rename(file_, folder_ / "watch.json.damaged", unmoved);
    watch::Watcher afresh(std::move(settings), "");
    afresh.tell_of_lost_record(clock_.now().wall);
    return afresh;
  }

  // They make nothing fresh.
  void see_those_before(const client::Snapshot& newest, WallTime now) {
    const watch::Watcher::Memory& seen = watcher_.memory();
    if (seen.network == to_hex(newest.verdict.network)) {
      const WallTime fresh_until{Milliseconds{seen.fresh_until_ms}};
      const auto infer = [&](const Verdict& verdict) { watcher_.infer_changes_before(verdict, now); };
      missed_.between({seen.epoch}, newest, infer, [&](const Verdict& verdict) {
        watcher_.see(verdict, fresh_until, now, true);
        save();
        deliver();
      });
    }
  }

  std::set<std::string> passed_over_in(const Verdict& table) const {
    const Offers offers(table);
    std::set<std::string> ids;
    for (std::size_t row = 0; row < table.relays.size(); ++row) {
      const std::string& id = table.relays[row].id;
      const bool is_verified = table.findings[row].status == Status::kVerified;
      if (is_verified && !offers.of(row).is_made && watcher_.relays().contains(id)) ids.insert(id);
    }
    return ids;
  }

  // A verdict is fresh until its successor is an epoch and a half late, so that one incomplete epoch wakes nobody.
  void see(const client::Snapshot& snapshot, WallTime now) {
    const Verdict& verdict = snapshot.verdict;
    const WallTime late = snapshot.successor_due + (snapshot.successor_due - snapshot.statement.closed_at) * 3 / 2;
    see_those_before(snapshot, now);
    watcher_.see(verdict, std::min(late, snapshot.statement.valid_until), now);
    watcher_.check_successor(snapshot.successor_due, now);
    if (std::exchange(shown_, verdict.epoch) == verdict.epoch) return;
    watcher_.see_passed_over(passed_over_in(verdict), now);
    if (metrics_) metrics_->show(verdict);
    const auto& relays = watcher_.memory().relays;
    tell("epoch {} verifies {} of the {} watched", verdict.epoch.value,
         std::ranges::count_if(relays, [](const auto& each) { return each.second.status == "verified"; }),
         relays.size());
  }

  void save() {
    is_saved_ = file_.empty() || folder_.write(file_.filename().native(), watcher_.saved());
    if (metrics_) metrics_->show(watcher_);
  }

  SystemClock clock_;
  Now last_news_at_ = clock_.now();
  std::optional<SteadyTime> found_stale_at_;
  WatchFolder& folder_;
  std::filesystem::path file_;  // Empty for a test, which may run beside the real watch.
  bool is_saved_ = true;
  Seconds longest_delivery_;
  std::map<std::string, SteadyTime> under_way_since_;  // By channel.
  std::map<std::string, watch::Rounds> rounds_;        // Likewise.
  Couriers couriers_;
  MissedVerdicts missed_;
  watch::Watcher watcher_;
  std::optional<WatchMetrics> metrics_;
  std::optional<Epoch> shown_;
};

void keep_watching(const WatchOptions& options, WatchFolder& folder, watch::Watched relays) {
  for (const int stray : {SIGHUP, SIGUSR1, SIGUSR2}) std::signal(stray, SIG_IGN);
  const EndingSignals ending;
  log_to_standard_error();  // So that a log which nobody reads holds up no message.
  const SystemClock clock;
  WatchRun run(options, folder, std::move(relays));
  const client::Follower follower(options.session, clock);
  std::uint64_t seen = 0;
  do {
    if (const std::uint64_t changes = follower.changes();
        std::exchange(seen, changes) != changes || run.is_look_overdue()) {
      run.look([&] { return follower.snapshot(); });
    }
  } while (ending.await(run.deliver() ? kBetweenLooksAtCouriers : kBetweenLooksOfWatch) == 0);
  run.finish([] { return true; });
}

// The saved state has a later committee, so a checkpoint that has been lost need not end the watch in silence.
void pass_over_lost_checkpoint(client::SessionOptions& session) try {
  const bool can_be_read_twice = !session.checkpoint.empty() && !std::filesystem::is_other(session.checkpoint);
  if (can_be_read_twice) client::read_client_file(session.checkpoint);
} catch (const std::runtime_error& cause) {
  if (!std::filesystem::exists(session.state)) throw;
  tell("going on from its saved state: {}", cause.what());
  session.checkpoint.clear();
}

void run_watch(WatchOptions options) {
  watch::Watched relays = watch::read_watched(options.relays, options.fleet);
  if (relays.empty() && !options.test) throw Error("name the relays to watch, or give --fleet");
  options.http.other_urls = {options.webhook};
  WatchFolder folder(options.state);
  if (options.test) {
    if (!WatchRun(options, folder, {}).finish([] { return false; })) throw CLI::RuntimeError();
    return;
  }
  folder.lock();
  connect_session(options.session, options.http);
  options.session.state = folder / "client.state";
  pass_over_lost_checkpoint(options.session);
  options.session.must_save = false;
  options.session.refreshes_early = true;
  if (!options.once) return keep_watching(options, folder, std::move(relays));
  const SystemClock clock;
  client::Session session(options.session, clock);
  WatchRun run(options, folder, std::move(relays));
  run.look([&] { return session.refresh(); });
  const EndingSignals ending;
  if (!run.finish([&] { return ending.await({}) != 0; }) || !run.is_saved()) throw CLI::RuntimeError();
}

void add_telling_options(CLI::App& command, WatchOptions& options) {
  const auto add = [&](const char* name, std::string& value, const char* type, const char* help) {
    return command.add_option(name, value, help)->option_text(type)->group("Output");
  };
  add("--format", options.format, "NAME=text", "text, csv or json: how messages are printed")
      ->check(CLI::IsMember({"text", "csv", "json"}));
  add("--hook", options.hook, "COMMAND", "A shell command to run for each message, which is in $DRIFTWAY_MESSAGE");
  add("--webhook", options.webhook, "URL", "Post each message here as JSON. $DRIFTWAY_WEBHOOK keeps it out of `ps`");
  CLI::Option* metrics = add("--metrics", options.metrics, "ADDRESS:PORT", "Serve /metrics here, for Prometheus");
  command.add_flag("--at-once", options.at_once, "Do not wait a verdict to see if the rest of a machine follows")
      ->group("Output");
  CLI::Option* once = command.add_flag("--once", options.once, "Look once, tell what is new, and end, as under cron")
                          ->excludes(metrics);
  command.add_flag("--test", options.test, "Only send a test message, and end")->excludes(once)->group("Output");
}

// Not through CLI11, which passes over a variable that fails its check.
void settle_webhook(std::string& webhook) {
  const char* variable = secure_getenv("DRIFTWAY_WEBHOOK");
  if (webhook.empty() && variable != nullptr) webhook = variable;
  if (!webhook.empty() && !webhook.starts_with("http://") && !webhook.starts_with("https://")) {
    throw Error("--webhook: it must start with https:// or http://");
  }
}

}  // namespace

void add_watch_command(CLI::App& program) {
  const auto options = std::make_shared<WatchOptions>();
  CLI::App& command =
      *program.add_subcommand("watch", "Tell a command, a webhook or Prometheus when relays lose verification");
  command.group("Operators");
  command.add_option("relays", options->relays, "Their ids in Driftway's directory")->type_name("RELAY");
  command.add_option("--fleet", options->fleet, "Or a CSV of id, and of machine if you have several")
      ->type_name("FILE");
  add_source_options(command, options->session.checkpoint, options->session.sources)->allow_extra_args(false);
  command.add_option("--state", options->state, "What has been told, if not in ~/.local/state/driftway-audit/watch")
      ->type_name("DIR");
  add_http_options(command, options->http);
  add_telling_options(command, *options);
  command.callback([options] {
    settle_webhook(options->webhook);
    if (options->test) options->metrics.clear();
    run_watch(*options);
  });
}

}  // namespace driftway
