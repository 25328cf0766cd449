// schedule, judge and fit: the node's own audit code, run on files.
#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <limits>
#include <memory>

#include "api/account_json.h"
#include "api/verdict_text.h"
#include "base/quoted_text.h"
#include "cli/auditors/commands.h"
#include "cli/auditors/study.h"
#include "cli/common/command.h"
#include "cli/common/program.h"
#include "explain/words.h"
#include "files/csv_writer.h"
#include "files/whole_file.h"
#include "geo/latency_fit.h"
#include "geo/zone_map.h"
#include "study/files.h"
#include "study/model_csv.h"
#include "study/round_trips.h"
#include "study/study_epoch.h"

namespace driftway {
namespace {

constexpr const char* kHostsHelp = "CSV of id,country,lat,lon, or RIPE Atlas's list of probes or anchors";

void note(std::string_view message) { write_notice(fmt::format("driftway-audit: {}\n", message)); }

// Each step of a study frees large arrays just before the next needs others, and reads some in no order. So the heap
// keeps what is freed, and asks for huge pages. Whatever is refused costs only time.
void prepare_heap() {
  constexpr std::size_t kHeapBytes = 1 << 30;  // Address space, which takes no memory until it is used.
  // NOLINTBEGIN(concurrency-mt-unsafe): there is no other thread.
  mallopt(M_MMAP_MAX, 0);
  mallopt(M_TRIM_THRESHOLD, std::numeric_limits<int>::max());
  // NOLINTEND(concurrency-mt-unsafe)
  void* const heap = std::aligned_alloc(sysconf(_SC_PAGESIZE), kHeapBytes);
  if (heap != nullptr) madvise(heap, kHeapBytes, MADV_HUGEPAGE);
  std::free(heap);
}

StudyState state_of(const StudyOptions& options) {
  StudyState state = options.state.empty() ? StudyState{} : StudyState::load(options.state);
  if (options.rules < state.rules) throw Error("--rules: this study has gone on to version {}", state.rules.value);
  return state;
}

StudyEpoch study_epoch_of(const StudyOptions& options) {
  need_rules(options.rules);
  const bool is_scheduled = !options.any_pairs && options.trusted.empty();
  if (options.roster.empty() && options.trusted.empty()) throw Error("a study needs --roster or --trusted");
  if (is_scheduled && (options.beacon.empty() || options.state.empty())) {
    throw Error("a study needs --beacon and --state, unless --any-pairs or --trusted is given");
  }
  return {{options.roster,
           options.trusted,
           {options.rtts.begin(), options.rtts.end()},
           options.model,
           is_scheduled ? std::optional(parse_beacon(options.beacon)) : std::nullopt},
          note};
}

std::string pairs_json(const StudyEpoch& epoch) {
  const std::vector<std::string>& ids = epoch.roster().ids;
  std::string rows;
  for (RelayIndex relay; relay.value < ids.size(); ++relay.value) {
    for (const RelayIndex partner : epoch.schedule().partners_of(relay)) {
      if (partner < relay) continue;
      rows += (rows.empty() ? "\n" : ",\n") + json_text({{"a", ids[relay.value]}, {"b", ids[partner.value]}});
    }
  }
  return fmt::format("{{\"epoch\":{},\"rows\":[{}]}}\n", epoch.number().value, rows);
}

std::string study_verdict_json(const StudyEpoch& epoch, std::span<const Finding> findings) {
  Json rows = Json::array();
  for (const std::string& id : epoch.judged_ids()) {
    const auto [finding, reason] = study_finding(findings, epoch.have_claims(), rows.size());
    Json& row = rows.emplace_back(row_of({.id = id, .claim = epoch.roster().claims[rows.size()]}, finding));
    for (const char* of_a_node : {"address", "claimed_country", "claimed_lat", "claimed_lon"}) row.erase(of_a_node);
    row["reason"] = reason;
  }
  return json_text({{"epoch", epoch.number()}, {"complete", !findings.empty()}, {"relays", std::move(rows)}}) + "\n";
}

void run_schedule(const StudyOptions& options) {
  StudyEpoch epoch = study_epoch_of(options);
  epoch.open(state_of(options).after, options.rules);
  write_output(options.format == "json" ? pairs_json(epoch) : pairs_csv(epoch.roster(), epoch.schedule()));
}

void run_judge(const StudyOptions& options) {
  StudyEpoch epoch = study_epoch_of(options);
  std::optional<StudyLock> lock;
  if (!options.state.empty()) lock.emplace(options.state);
  StudyState state = state_of(options);
  if (state.rules < options.rules && state.after.last_epoch != Epoch{0}) {
    note(fmt::format(
        "an older rule judged this study's epochs so far. Epoch {} has version {}, and relays keep their standing",
        state.after.next_epoch().value, options.rules.value));
  }
  epoch.open(state.after, options.rules);
  const std::vector<Finding> findings = epoch.judge(state);
  // The verdict goes first: if it cannot be written, the same command can be run again.
  write_output(options.format == "json" ? study_verdict_json(epoch, findings)
                                        : verdict_csv(epoch.judged_ids(), findings, epoch.have_claims()));
  if (!options.state.empty()) state.save(options.state);
}

void run_fit(const StudyOptions& options) {
  const StudyRoster hosts = read_study_roster(options.roster, note);
  std::vector<LatencySample> samples =
      read_pings(std::vector<std::filesystem::path>(options.rtts.begin(), options.rtts.end()), hosts, note);
  std::erase_if(samples, got_no_reply);
  keep_least_of_repeats(samples, note);
  std::erase_if(samples, [&](const LatencySample& sample) {
    return !in_country(hosts.claims[sample.from]) || !in_country(hosts.claims[sample.to]);
  });

  const LatencyFit fit = fit_latency(hosts.positions(), samples);
  for (const SuspectHost& suspect : fit.suspects) {
    note(fmt::format("left out host {}: {} of its round trips are faster than light in fibre",
                     quoted_text(hosts.ids[suspect.host]), suspect.impossible_samples));
  }
  const FitQuality& quality = fit.quality;
  note(fmt::format("fitted {} round trips. The curves are measured from {} to {} km, and extended outside",
                   quality.samples, fit.nearest.value, fit.farthest.value));
  note(fmt::format("median error of the typical curve: {} ms, or {}%", decimal_text(quality.median_error.count(), 3),
                   decimal_text(quality.median_error_permille, 1)));
  note(fmt::format("{}% are below the fastest curve (ideal: {}%), and {}% above the slow one (ideal: {}%)",
                   decimal_text(quality.below_fastest_permille, 1), LatencyModel::kFastestPercentile,
                   decimal_text(quality.above_slow_permille, 1), 100 - LatencyModel::kSlowPercentile));
  write_output(model_csv(fit.model));
}

void add_epoch_options(CLI::App& command, StudyOptions& options, bool required) {
  command.add_option("--roster", options.roster, kHostsHelp)->type_name("FILE")->required(required);
  command.add_option("--beacon", options.beacon, "The epoch's random value")->type_name("HEX64")->required(required);
  command.add_option("--state", options.state, "What earlier epochs left; empty or absent for the first")
      ->type_name("DIR")
      ->required(required);
  command.add_option("--model", options.model, "Output of fit; the default is built in")->type_name("FILE");
  command.add_option("--rules", options.rules.value, "An older version of the rules, which a study cannot go back to")
      ->check(CLI::Range(1, int{kNewestRules.value}));
}

CLI::Option* add_rtts_option(CLI::App& command, StudyOptions& options) {
  return command.add_option("--rtts", options.rtts, "CSV of from,to,rtt_ms, or RIPE Atlas's ping results")
      ->type_name("FILE");
}

CLI::Option* add_judging_options(CLI::App& command, StudyOptions& options) {
  add_epoch_options(command, options, false);
  command.add_flag(
      "--any-pairs", options.any_pairs,
      "Use every row, scheduled or not; a missing row means \"not asked\". It needs no --beacon or --state");
  command
      .add_option("--trusted", options.trusted,
                  "Hosts, as in --roster, whose places are taken on trust. Only they are witnesses")
      ->type_name("FILE")
      ->excludes("--beacon", "--state", "--rules");
  return add_rtts_option(command, options);
}

}  // namespace

// With the roster and beacon that `judge` last had, it is that epoch which is explained, and otherwise the next.
Json explanation_in_study(const StudyOptions& options, const std::string& id) {
  const StudyState state = state_of(options);
  if (state.after.last_epoch != Epoch{0}) need_rules(state.rules);
  StudyEpoch epoch = study_epoch_of(options);
  const bool is_judged = state.last_name == epoch.name();
  epoch.open(is_judged ? state.before : state.after, is_judged ? state.rules : options.rules);
  const Account account = epoch.account_of(id);
  const bool has_claim = epoch.has_claim(id);
  Json answer{{"id", account.relay.id},  {"epoch", epoch.number()},
              {"closed_at_ms", nullptr}, {"summary", words_for_studied(account, has_claim).summary},
              {"advice", Json::array()}, {"finding", has_claim ? row_of(account.relay, account.finding) : Json()}};
  answer.update(evidence_json(account, epoch.model()));
  return answer;
}

void add_explained_study_options(CLI::App& explain, StudyOptions& options) {
  const std::size_t of_a_node = explain.get_options().size();
  CLI::Option* rtts = add_judging_options(explain, options)->excludes("--node", "--config", "--checkpoint", "--epoch");
  const std::vector<CLI::Option*> all = explain.get_options();
  for (CLI::Option* option : std::span(all).subspan(of_a_node)) {
    option->group("For a study, in place of a node");
    if (option != rtts) option->needs(rtts);
  }
}

void add_study_commands(CLI::App& program) {
  const auto options = std::make_shared<StudyOptions>();
  const auto add_command = [&](const char* name, const char* summary, void (*run)(const StudyOptions&)) {
    return program.add_subcommand(name, summary)->group("Studies")->callback([options, run] {
      prepare_heap();
      run(*options);
    });
  };

  CLI::App* scheduling = add_command("schedule", "Print the pairs that time each other", run_schedule);
  add_epoch_options(*scheduling, *options, true);

  CLI::App* judging = add_command("judge", "Print an epoch's verdict, and record it in --state", run_judge);
  add_judging_options(*judging, *options)->required();
  for (CLI::App* listing : {scheduling, judging}) {
    listing->add_option("--format", options->format)->check(CLI::IsMember({"csv", "json"}))->option_text("csv|json");
  }

  CLI::App* fitting = add_command("fit", "Print a latency model fitted to hosts at known places", run_fit);
  fitting->add_option("--hosts", options->roster, kHostsHelp)->type_name("FILE")->required();
  add_rtts_option(*fitting, *options)->required();
}

}  // namespace driftway
