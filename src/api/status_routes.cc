// How this node is doing.
#include "api/memory_limit.h"
#include "api/metrics_text.h"
#include "api/route.h"
#include "api/verdict_text.h"
#include "directory/directory_file.h"
#include "explain/restart_words.h"
#include "http/json.h"

namespace driftway {
namespace {

constexpr std::array kStageNames{"open", "closed", "decided", "sealed"};
constexpr int kMostEpochsOverdue = 3;  // For a network whose epochs are far shorter than its deadline.

std::optional<Milliseconds> verdict_age(const Call& call) {
  if (!call.view.last_complete) return std::nullopt;
  const auto seal = call.sources.archive.load<Seal>(Table::kSeal, *call.view.last_complete);
  return seal ? std::optional(call.sources.clock.now().wall - seal->statement.closed_at) : std::nullopt;
}

// With no verdict, since the close of the epoch before the first that can have one.
Milliseconds time_without_new_verdict(const Call& call) {
  return verdict_age(call).value_or(call.sources.clock.now().wall - call.genesis().first_close);
}

bool verdict_expired(const Call& call) {
  return verdict_age(call) > call.genesis().valid_epochs * call.genesis().epoch_length;
}

bool directory_stale(const Call& call) {
  return call.view.directory_dates && call.sources.clock.now().wall > call.view.directory_dates->valid_until;
}

// Epoch 0 measures nothing, so it does not count.
bool last_epoch_incomplete(const Call& call) {
  const Epoch last = call.gaps().back_from(call.view.epoch, 1);
  if (last == Epoch{0} || call.view.last_complete >= last) return false;
  const auto seal = call.sources.archive.load<Seal>(Table::kSeal, last);
  return seal && !seal->statement.complete;
}

std::string keys_run_elsewhere(const NodeView& view) {
  std::vector<std::string> ids;
  Epoch last;
  for (const auto& [id, epoch] : view.signed_elsewhere) {
    ids.push_back(id);
    last = std::max(last, epoch);
  }
  return fmt::format(
      "another node runs the key of {}, and last signed with it in epoch {}. Only one of the two can vote, so stop "
      "for good the one that was replaced. This clears after two whole epochs with no such signature, also if the "
      "cause was a disk that was rolled back, or reports that another program posted",
      short_list(ids), last.value);
}

// Of the open epoch, as the gauge of adoption.
std::optional<std::size_t> expected_relays(const NodeView& view) {
  const std::shared_ptr<const Context> context = view.context.lock();
  return context && context->takes_attendance() ? std::optional(context->expected.count()) : std::nullopt;
}

// A verdict of version 4 may have only the directory's rows for its size, by which any adoption would look full.
std::optional<std::uint32_t> network_relays(const Call& call) {
  const std::shared_ptr<const Directory>& own = call.view.directory;
  if (!own || own->network_size == 0) return std::nullopt;
  const auto last = call.view.last_complete.and_then(
      [&](Epoch epoch) { return call.sources.archive.load<Decision>(Table::kDecision, epoch); });
  if (!last || last->header.directory_size == 0) return std::nullopt;
  return std::max(last->header.directory_size, own->network_size);
}

Json record_json(const std::optional<RestartRecord>& record) {
  return record ? Json{{"hash", record->hash()}, {"base", record->base}, {"first_epoch", record->first_epoch()}}
                : Json();
}

Json restart_json(const RestartView& restart) {
  return {{"pledged_percent", restart.pledged_percent},
          {"last_pledged_percent", or_null(restart.last_pledged_percent)},
          {"lacks_pledges", restart.lacks_pledges},
          {"stalled", restart.is_stalled},
          {"pledges_from", restart.floor},
          {"endorsed", record_json(restart.endorsed)},
          {"endorsed_percent", restart.endorsed_percent},
          {"files", restart.files},
          {"last", record_json(restart.last)}};
}

// The first epoch without a seal, and its close. The node may be past a seal, and have yet to open that one.
std::optional<std::pair<Epoch, WallTime>> awaited_epoch(const Call& call) {
  const NodeView& view = call.view;
  if (view.stage != Stage::kSealed) return {{view.epoch, view.closes_at}};
  const auto decision = call.sources.archive.load<Decision>(Table::kDecision, view.epoch);
  return decision.transform([&](const Decision& last) { return std::pair(view.epoch + 1, last.header.next_close); });
}

// What its operator must see to. `status`, `doctor` and the alert all go by this list.
std::vector<std::string> troubles(const Call& call) {
  const NodeView& view = call.view;
  const Genesis& genesis = call.genesis();
  std::vector<std::string> found;
  if (view.disk_hangs_for) {  // The rest of the view may be as old.
    return {fmt::format("its disk hangs: a write has not ended in {} s", view.disk_hangs_for->count())};
  }
  std::ranges::move(call.sources.faults(), std::back_inserter(found));
  if (!view.signed_elsewhere.empty()) found.push_back(keys_run_elsewhere(view));
  if (view.epoch == Epoch{0} && genesis.first_rules() < kOldestRules) {
    return {fmt::format("it has yet to find a peer that is past version {} of the rules, and {}",
                        kOldestRules.value - 1, kHowToReachOldestRules)};
  }
  const RuleVersion needed = view.upgrade ? view.upgrade->version : view.rules;
  if (needed > call.sources.network->rules.newest()) {
    found.push_back(
        fmt::format("from epoch {} the network has version {} of the rules, which this program lacks: upgrade it",
                    (view.upgrade ? view.upgrade->starts : view.epoch).value, needed.value));
  }
  const auto awaited = awaited_epoch(call);
  const Seconds overdue =
      awaited ? std::chrono::floor<Seconds>(call.sources.clock.now().wall - awaited->second) : Seconds{};
  if (awaited && overdue >= std::min(genesis.deadline, kMostEpochsOverdue * genesis.epoch_length)) {
    found.push_back(
        fmt::format("epoch {} was due {} s ago, and is not sealed here. {}", awaited->first.value, overdue.count(),
                    !view.waits_because.empty() && view.peers != 0 ? "It waits because " + view.waits_because
                    : view.peers == 0                     ? "The node has no peers: check its line and firewall"
                    : !view.caught_up && view.is_behind() ? "The node is behind its peers"
                                                          : "Either too few of the committee are up and voting, or "
                                                            "this node is cut off from them, or its clock is fast"));
    if (view.restart.is_stalled && view.waits_with_its_peers() && !view.restart.endorsed) {
      found.back() += fmt::format(". {}", what_ends_a_stall(view.restart.lacks_pledges));
    }
  } else if (view.is_paused) {
    found.push_back(view.waits_because);
  }
  if (!view.directory_problem.empty()) found.push_back("it keeps the last good directory: " + view.directory_problem);
  if (view.directory_dates && directory_stale(call))
    found.push_back(stale_directory_words(view.directory_dates->published_at));
  if (const std::string cause = call.sources.history->problem(); !cause.empty()) {
    found.push_back("it cannot keep its history, and so raises no alarms: " + cause);
  }
  if (const std::size_t bytes = memory_needed_bytes(view.roster_size); bytes > call.sources.memory_bytes / 4 * 3) {
    found.push_back(fmt::format("the network's {} relays need {} MB of its {} MB of memory: give it more",
                                view.roster_size, bytes / std::mega::num, call.sources.memory_bytes / std::mega::num));
  }
  std::error_code failure;  // Then `available` is the largest number.
  if (std::filesystem::space(call.sources.data_folder, failure).available < kFullDiskBytes) {
    found.emplace_back("its disk is full, and it will stop at the first write that finds no room");
  }
  if (verdict_expired(call)) found.emplace_back("the network's last verdict is too old for clients to use");
  if (!view.last_complete && last_epoch_incomplete(call)) {
    found.emplace_back("the network has no verdict, since too few of its relays have measured each other");
  }
  return found;
}

// Partners answer only the address that the roster has, so the usual advice would send the operator to the firewall.
std::string probe_warning(const NodeView& view) {
  if (view.probe_warning.empty() || view.signed_elsewhere.empty()) return view.probe_warning;
  return "its probes fall short, as is to be expected while another node runs its key";
}

HttpResponse status(const Call& call) {
  const NodeView& view = call.view;
  const std::optional<Milliseconds> age = verdict_age(call);
  return json_response({
      {"network", call.sources.network->id},
      {"name", call.genesis().name},
      {"version", program_version()},
      {"settings", call.sources.settings},
      {"time_ms", unix_ms(call.sources.clock.now().wall)},
      {"epoch", view.epoch},
      {"stage", kStageNames.at(static_cast<std::size_t>(view.stage))},
      {"view", view.view},
      {"closes_at_ms", unix_ms(view.closes_at)},
      {"caught_up", view.caught_up},
      {"newest_heard", view.newest_heard},
      {"last_complete", or_null(view.last_complete)},
      {"verdict_age_ms", age ? Json(age->count()) : Json()},
      {"verdict_expired", verdict_expired(call)},
      {"directory_published_ms", view.directory_dates ? Json(unix_ms(view.directory_dates->published_at)) : Json()},
      {"directory_stale", directory_stale(call)},
      {"troubles", troubles(call)},
      {"last_epoch_incomplete", last_epoch_incomplete(call)},
      {"incomplete_because", view.incomplete_because},
      {"seats", view.seats},
      {"leader", view.leader},
      {"is_leader", std::ranges::count(view.seats, view.leader) != 0},
      {"voting", view.voting},
      {"abstains_because", view.abstains_because},
      {"waits_because", view.waits_because},
      {"restart", restart_json(view.restart)},
      {"rules", view.rules},
      {"upgrade", view.upgrade ? Json{{"rules", view.upgrade->version}, {"starts", view.upgrade->starts}} : Json()},
      {"roster_size", view.roster_size},
      {"expected_relays", or_null(expected_relays(view))},
      {"network_relays", or_null(network_relays(call))},
      {"enrolled_relays", view.enrolled_relays},
      {"reports_held", view.reports_held},
      {"peers", view.peers},
      {"waiting_changes", view.waiting_changes},
      {"probe_warning", probe_warning(view)},
      {"counters", view.counters},
  });
}

HttpResponse relays(const Call& call) {
  Json list = Json::array();
  for (const RelayHealth& relay : call.sources.hosted()) {
    const std::optional<Finding>& finding = relay.finding;
    const Claim& claim = relay.description.claim;
    const auto leaving = call.view.leaving.find(relay.key);
    const bool is_removable = leaving != call.view.leaving.end() && leaving->second.empty();
    const std::string summary = leaving == call.view.leaving.end() ? relay.summary()
                                : is_removable                     ? "left, and safe to remove"
                                                                   : "leaving, but keep it running: " + leaving->second;
    list.push_back({{"id", relay.description.id},
                    {"address", to_string(relay.description.addresses)},
                    {"country", claim.country.text()},
                    {"lat", degrees(claim.position.latitude_tenths)},
                    {"lon", degrees(claim.position.longitude_tenths)},
                    {"settings", settings_hash(relay)},
                    {"health", to_string(relay.health)},
                    {"assessed", relay.is_assessed},
                    {"refused", relay.is_refused()},
                    {"runs_elsewhere", call.view.signed_elsewhere.contains(relay.description.id)},
                    {"failing", relay.is_failing()},
                    {"removable", is_removable},
                    {"summary", summary},
                    {"epoch", finding ? Json(relay.judged_in) : Json()},
                    {"since", finding ? or_null(finding->since) : Json()},
                    {"margin", finding ? Json(finding->margin) : Json()},
                    {"offered", finding ? Json(relay.is_offered) : Json()},
                    {"withheld", to_string(relay.withheld)}});
  }
  return json_response({{"relays", std::move(list)}});
}

std::string metrics_by_relay(std::span<const RelayHealth> hosted) {
  std::vector<RelayMetrics> staying;
  for (const RelayHealth& relay : hosted) {
    if (relay.health == Health::kLeaving) continue;
    staying.push_back({.id = relay.description.id,
                       .status = relay.status(),
                       .reason = relay.reason(),
                       .is_offered = relay.finding && relay.is_offered});
  }
  return relay_metrics(staying);
}

std::string metrics_by_country(const Call& call) {
  auto& [epoch, text] = call.caches.country_metrics;
  if (call.view.last_complete && epoch != call.view.last_complete) {
    const auto verdict = call.sources.archive.load<Verdict>(Table::kVerdict, *call.view.last_complete);
    if (!verdict) return "";
    text = country_metrics(*verdict);
    epoch = call.view.last_complete;
  }
  return text;
}

HttpResponse metrics(const Call& call) {
  const NodeView& view = call.view;
  std::string text = version_metric();
  const auto gauge = [&](std::string_view name, std::string_view help, auto value) {
    text += gauge_text(name, help, static_cast<std::int64_t>(value));
  };
  gauge("epoch", "The epoch that the node is working on.", view.epoch.value);
  gauge("newest_heard_epoch", "The newest epoch that a peer claims.", view.newest_heard.value);
  gauge("rules_version", "The version of the rules that the network is on.", view.rules.value);
  gauge("epoch_length_seconds", "How long an epoch of this network is.", call.genesis().epoch_length.count());
  gauge("view", "How many leaders' turns have passed in this epoch.", view.view.value);
  gauge("caught_up", "1 once the node is level with its peers.", int{view.caught_up});
  gauge("voting", "1 if the node votes with its seats.", int{view.voting});
  gauge("seats", "Committee seats that the node's relays hold.", view.seats.size());
  gauge("peers", "Links to other nodes.", view.peers);
  gauge("roster_relays", "Relays in the roster.", view.roster_size);
  if (const auto expected = expected_relays(view))
    gauge("expected_relays", "Those of them that are expected to report.", *expected);
  if (const auto all = network_relays(call))
    gauge("network_relays", "All of the network's relays, by the last verdict or the directory if that has more.",
          *all);
  if (const auto pledged = view.restart.last_pledged_percent) {
    gauge("pledged_percent", "The regular relays that pledged in the last epoch. The log can stop below 60.", *pledged);
  }
  gauge("lacks_pledges", "1 while a closed epoch waits for pledges.", int{view.restart.lacks_pledges});
  gauge("stalled", "1 once the open epoch is so overdue that the node would endorse a restart.",
        int{view.restart.is_stalled});
  gauge("restart_endorsed_percent", "The relays that have endorsed the same restart as this node. It takes 60.",
        view.restart.endorsed_percent);
  gauge("restarted_at_epoch", "The first epoch after the network's last restart, or 0.",
        view.restart.last ? view.restart.last->first_epoch().value : 0);
  gauge("enrolled_relays", "Relays of this node that are in the roster.", view.enrolled_relays);
  gauge("reports_held", "Reports held for this epoch.", view.reports_held);
  gauge("last_epoch_incomplete", "1 if too little was measured for a verdict.", int{last_epoch_incomplete(call)});
  gauge("verdict_age_seconds", "Since the last complete epoch closed, or epoch 0 if there is none.",
        std::chrono::floor<Seconds>(time_without_new_verdict(call)).count());
  gauge("directory_stale", "1 if the node's signed directory is past the time until which it was valid.",
        int{directory_stale(call)});
  if (view.directory_dates) {
    gauge("directory_age_seconds", "Since the node's signed directory was published.",
          std::chrono::floor<Seconds>(call.sources.clock.now().wall - view.directory_dates->published_at).count());
  }
  gauge("troubles", "What `status` would tell the operator to see to, apart from relays.", troubles(call).size());
  gauge("relays_running_elsewhere", "Relays of this node whose keys another node has just signed with.",
        view.signed_elsewhere.size());
  const std::vector<RelayHealth> hosted = call.sources.hosted();
  gauge("relays_failing", "Relays of this node that are not enrolled, or were judged and not verified.",
        std::ranges::count_if(hosted, &RelayHealth::is_failing));
  text += metrics_by_relay(hosted) + metrics_by_country(call) +
          call.caches.alarm_metrics.text(*call.sources.history, view.epoch, call.sources.clock.now().steady,
                                         call.genesis().epoch_length) +
          counter_metrics(view.counters);
  return response_of(kMetricsType, std::move(text));
}

}  // namespace

void add_status_routes(Routes& routes) {
  routes.push_back({"GET", "/v1/status", Audience::kMonitor, status});
  routes.push_back({"GET", "/v1/relays", Audience::kMonitor, relays});
  routes.push_back({"GET", "/metrics", Audience::kMonitor, metrics});
}

}  // namespace driftway
