// schedule, judge and fit: the node's own audit code, run on files.
#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <limits>
#include <memory>

#include "base/quoted_text.h"
#include "cli/commands.h"
#include "files/csv_writer.h"
#include "files/whole_file.h"
#include "geo/latency_fit.h"
#include "geo/zone_map.h"
#include "past/rule2/audit.h"
#include "study/files.h"
#include "study/model_csv.h"
#include "study/state.h"

namespace driftway {
namespace {

struct StudyOptions {
  std::string roster;
  std::string beacon;
  std::string state;
  std::string model;
  std::string rtts;
  bool any_pairs = false;
  std::optional<int> rules;
};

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

AuditParameters parameters_of(const StudyOptions& options) {
  AuditParameters parameters = AuditParameters::built_in();
  if (!options.model.empty()) parameters.model = read_model(options.model);
  parameters.check();
  return parameters;
}

void check_physics(const StudyRoster& roster, std::span<const LatencySample> samples) {
  const std::vector<SuspectHost> suspects = check_samples(roster.positions(), samples);
  if (suspects.empty()) return;
  note(fmt::format("relays whose claims or times would need signals faster than light in fibre: {} of {}, above all {}",
                   suspects.size(), roster.ids.size(), quoted_text(roster.ids[suspects.front().host])));
}

StudyState state_of(const StudyOptions& options) {
  StudyState state = options.state.empty() ? StudyState{} : StudyState::load(options.state);
  if (options.rules == 2 && state.has_rule3()) throw Error("--rules: this study has gone on to version 3");
  if (options.rules == 3) state.switch_to_rule3();
  return state;
}

void run_schedule(const StudyOptions& options) {
  const Digest beacon = parse_beacon(options.beacon);
  const StudyRoster roster = read_study_roster(options.roster, note);
  const StudyState state = state_of(options);
  const AuditParameters parameters = parameters_of(options);
  write_output(pairs_csv(roster, state.has_rule3() ? rule3::draw(state.rule3_subjects_of(roster), beacon).schedule
                                                   : draw_schedule(parameters, state.subjects_of(roster), beacon)));
}

void run_judge(const StudyOptions& options) {
  if (!options.any_pairs && (options.beacon.empty() || options.state.empty())) {
    throw Error("judge needs --beacon and --state, unless --any-pairs is given");
  }
  AuditParameters parameters = parameters_of(options);
  const StudyRoster roster = read_study_roster(options.roster, note);
  std::vector<LatencySample> samples = read_round_trips(options.rtts, roster, note);
  std::optional<StudyLock> lock;
  if (!options.state.empty()) lock.emplace(options.state);
  StudyState state = state_of(options);
  if (state.is_of_older_rule()) {
    note(fmt::format(
        "an older rule judged this study's epochs so far. Epoch {} has today's, and relays keep their standing",
        state.next_epoch().value));
  }
  rule3::Draw draw;
  if (options.any_pairs) {
    draw.schedule = schedule_sampled(roster.ids.size(), samples);
  } else if (state.has_rule3()) {
    draw = rule3::draw(state.rule3_subjects_of(roster), parse_beacon(options.beacon));
  } else {
    draw.schedule = draw_schedule(parameters, state.subjects_of(roster), parse_beacon(options.beacon));
  }
  const Schedule& schedule = draw.schedule;
  Measurements measurements =
      measurements_of(schedule, samples, options.any_pairs ? Missing::kNotAsked : Missing::kNoAnswer, note);
  keep_counted(samples, schedule, measurements);
  check_physics(roster, samples);
  if (options.any_pairs) {
    fill_in_missing_directions(schedule, measurements, note);
    parameters.least_asked_percent = parameters.least_answered_percent = 0;
  }
  samples = std::vector<LatencySample>();  // Frees them.

  // With no pair there is nothing to fall short of, and a wrong roster would make the study forget every witness.
  Judgement judgement;
  rule3::Judgement by_rule3;
  if (!measurements.empty() && state.has_rule3()) {
    by_rule3 = rule3::judge(parameters.model, state.rule3_subjects_of(roster), draw, measurements, state.next_epoch());
    judgement = {.complete = by_rule3.complete, .findings = std::move(by_rule3.findings)};
  } else if (!measurements.empty()) {
    judgement = judge(parameters, state.subjects_of(roster), schedule, measurements, state.next_epoch());
  }
  if (measurements.empty()) {
    note(fmt::format("epoch {} is incomplete: no two relays of {} are paired. No relay loses its standing",
                     state.next_epoch().value, options.roster));
  } else if (!judgement.complete) {
    note(fmt::format("epoch {} is incomplete: {} has {} of the {} scheduled round trips. No relay loses its standing",
                     state.next_epoch().value, options.rtts, std::ranges::count_if(measurements, &RoundTrip::answered),
                     measurements.size()));
  }
  // The verdict goes first: if it cannot be written, the same command can be run again.
  write_output(verdict_csv(roster, judgement, by_rule3.proven));
  if (!judgement.complete) {
    state.record_incomplete(roster);
  } else if (state.has_rule3()) {
    state.record(roster, by_rule3.standings);
  } else {
    state.record(roster, judgement.standings);
  }
  if (!options.state.empty()) state.save(options.state);
}

void run_fit(const StudyOptions& options) {
  const StudyRoster hosts = read_study_roster(options.roster, note);
  std::vector<LatencySample> samples = read_round_trips(options.rtts, hosts, note);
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
  command.add_option("--roster", options.roster, "CSV of id,country,lat,lon")->type_name("FILE")->required();
  command.add_option("--beacon", options.beacon, "The epoch's random value")->type_name("HEX64")->required(required);
  command.add_option("--state", options.state, "What earlier epochs left; empty or absent for the first")
      ->type_name("DIR")
      ->required(required);
  command.add_option("--model", options.model, "Output of fit; the default is built in")->type_name("FILE");
  command.add_option("--rules", options.rules, "The version of the rules. A study keeps its own; a new one has 2")
      ->check(CLI::Range(2, 3));
}

}  // namespace

void add_study_commands(CLI::App& program) {
  const auto options = std::make_shared<StudyOptions>();
  const auto add_command = [&](const char* name, const char* summary, void (*run)(const StudyOptions&)) {
    return program.add_subcommand(name, summary)->group("Studies")->callback([options, run] {
      prepare_heap();
      run(*options);
    });
  };
  const auto add_rtts = [&](CLI::App* command) {
    command->add_option("--rtts", options->rtts, "CSV of from,to,rtt_ms")->type_name("FILE")->required();
  };

  add_epoch_options(*add_command("schedule", "Print the pairs that time each other, as CSV", run_schedule), *options,
                    true);

  CLI::App* judging = add_command("judge", "Print an epoch's verdict as CSV, and record it in --state", run_judge);
  add_epoch_options(*judging, *options, false);
  add_rtts(judging);
  judging->add_flag("--any-pairs", options->any_pairs,
                    "Use every row, scheduled or not; a missing row means \"not asked\". "
                    "Only then may --beacon and --state be left out");

  CLI::App* fitting = add_command("fit", "Print a latency model fitted to hosts at known places", run_fit);
  fitting->add_option("--hosts", options->roster, "CSV of id,country,lat,lon")->type_name("FILE")->required();
  add_rtts(fitting);
}

}  // namespace driftway
