#include "study/study_epoch.h"

#include "base/quoted_text.h"
#include "log/version6.h"
#include "study/contradictions.h"
#include "study/model_csv.h"
#include "study/round_trips.h"
#include "study/trusted.h"

namespace driftway {
namespace {

constexpr RuleVersion kFirstFitted{5};

// Trusted witnesses leave the fitted part nothing to decide. With no weights it also counts nothing, so a host may have
// any number of partners.
Rules proof_alone() {
  static const auto kCredulous = [] {
    auto weights = std::make_unique<rule6::Weights>();
    for (auto& network : weights->networks) network.last.bias[0] = rule6::Weights::kLargest;
    return weights;
  }();
  return sixth_rules(*kCredulous);
}

// Whether most pings cannot have reached the same place as their target's quickest. It reads no target's claim.
bool mostly_conflict(const std::vector<Position>& places, std::span<const LatencySample> samples) {
  std::vector<PlacedPing> quickest(places.size(), {{}, Microseconds::max()});
  for (const auto& [from, to, time] : samples) {
    if (time < quickest[to].time) quickest[to] = {places[from], time};
  }
  const auto conflicts = [&](const LatencySample& ping) {
    return conflicts_of({places[ping.from], ping.time}, {&quickest[ping.to], 1}) > 0;
  };
  return 2 * std::ranges::count_if(samples, conflicts) > std::ssize(samples);
}

}  // namespace

StudyEpoch::StudyEpoch(StudySources sources, Notice notice) : sources_(std::move(sources)), notice_(std::move(notice)) {
  if (!sources_.model.empty()) parameters_.model = read_model(sources_.model);
  parameters_.check();
  if (!sources_.beacon) parameters_.least_asked_percent = parameters_.least_answered_percent = 0;
  if (!sources_.roster.empty()) roster_ = read_study_roster(sources_.roster, notice_, Places::kJudged);
  if (sources_.trusted.empty()) {
    has_claim_.assign(roster_.ids.size(), true);
    if (!sources_.round_trips.empty()) samples_ = read_pings(sources_.round_trips, roster_, notice_);
    return;
  }
  TrustedStudy study = read_trusted_study(read_study_roster(sources_.trusted, notice_), roster_, sources_.round_trips,
                                          parameters_.model, notice_);
  roster_ = std::move(study.roster);
  has_claim_ = std::move(study.has_claim);
  samples_ = std::move(study.samples);
  anycast_ = std::move(study.anycast);
}

Digest StudyEpoch::name() const { return hash_of("study epoch", roster_.ids, roster_.claims, sources_.beacon); }

void StudyEpoch::open(const StandingsById<Auditee>& standings, RuleVersion version) {
  version_ = version;
  rules_ = !sources_.trusted.empty() ? proof_alone() : RuleBook::released().versions.at(version.value - 1);
  number_ = standings.next_epoch();
  subjects_ = standings.subjects_of(roster_);
  const bool has_trust = !sources_.trusted.empty();
  for (std::size_t row = 0; has_trust && row < has_claim_.size(); ++row) subjects_[row].standing = {};
  draw_ = sources_.beacon ? rules_.draw_schedule(parameters_, subjects_, *sources_.beacon)
                          : Draw{schedule_sampled(subjects_.size(), samples_)};
  if (sources_.round_trips.empty()) return;

  measurements_ =
      measurements_of(draw_.schedule, samples_, sources_.beacon ? Missing::kNoAnswer : Missing::kNotAsked, notice_);
  check_physics();
  if (!sources_.beacon && !has_trust) {
    fill_in_missing_directions(draw_.schedule, measurements_, notice_);
    tell_of_untimed();
    if (version >= kFirstFitted) ignore_the_cut_off();
  }
  for (std::uint32_t row = 0; !sources_.beacon && row < subjects_.size(); ++row)
    subjects_[row].is_expected =
        std::ranges::any_of(draw_.schedule.part_of(measurements_, {row}), &RoundTrip::answered);
  if (measurements_.empty()) return;
  choose_judged_part();
  if (!sources_.beacon && version >= RuleVersion{3}) find_contradicted();
}

// The draw is the same in every study, so that the files alone decide the verdict.
void StudyEpoch::choose_judged_part(std::span<const Pair> wanted) {
  const auto draw = [&](std::span<const Auditee> hosts) {
    return rules_.draw_schedule(parameters_, hosts, hash_of("any pairs", number_));
  };
  const bool is_whole = sources_.beacon || !sources_.trusted.empty() || version_ < kFirstFitted;
  part_ = is_whole ? whole_of(subjects_, draw_, measurements_)
                   : drawn_part_of(subjects_, draw_.schedule, measurements_, draw, wanted);
  if (!sources_.trusted.empty()) answer_the_trusted();
}

// The rule hears no witness that few of its partners asked. So each target is made to report, in a way that adds
// nothing: the witness's own time, or the slowest where that is none or beats light.
void StudyEpoch::answer_the_trusted() {
  Measurements replies = incoming(draw_.schedule, measurements_);
  for (const auto [witness, host] : pairs_beating_light(roster_, draw_.schedule, measurements_))
    replies[entry_of(draw_.schedule, {host}, {witness}).value()] = {RoundTrip::kSlowest};
  for (std::size_t entry = 0; entry < replies.size(); ++entry) {
    if (!measurements_[entry].asked())
      part_.measurements[entry].units = std::min(replies[entry].units, RoundTrip::kSlowest);
  }
}

// As with trusted hosts, one that pinged several others and got no reply at all has a fault of its own.
void StudyEpoch::ignore_the_cut_off() {
  for (RelayIndex host; host.value < subjects_.size(); ++host.value) {
    const auto own = draw_.schedule.part_of(measurements_, host);
    if (std::ranges::count_if(own, &RoundTrip::asked) > 1 && std::ranges::none_of(own, &RoundTrip::answered))
      std::fill_n(measurements_.begin() + draw_.schedule.first[host.value], own.size(), RoundTrip{});
  }
}

// Of all hosts. One that is not in the judged part keeps its standing.
Assessment StudyEpoch::assess() const {
  Assessment of_part = rules_.judge(parameters_, part_.subjects, part_.draw, part_.measurements, number_);
  if (!of_part.complete) return {};
  Assessment all{true, std::vector(subjects_.size(), Finding{.reason = Reason::kTooFewWitnesses})};
  for (const Auditee& subject : subjects_)
    all.standings.push_back({.witness = subject.standing.witness, .memory = subject.standing.memory});
  for (std::size_t place = 0; const std::uint32_t row : part_.rows) {
    all.findings[row] = std::move(of_part.findings[place]);
    all.standings[row] = std::move(of_part.standings[place++]);
  }
  return all;
}

// What a study knows, and the rule does not.
Finding StudyEpoch::amended(std::uint32_t row, Finding finding) const {
  if (anycast_.contains(row)) return {};
  if (contradicted_.contains(row)) return as_contradicted(finding);
  return sources_.trusted.empty() ? finding : with_countries(std::move(finding));
}

// The rule places a host by a time that beats light only if both ends report it. So the rejected are made to.
void StudyEpoch::find_contradicted() {
  std::vector<Pair> pairs = pairs_beating_light(roster_, draw_.schedule, measurements_);
  std::erase_if(pairs,
                [&](Pair pair) { return is_made_up(pair.a) || pair.b >= has_claim_.size() || !has_claim_[pair.b]; });
  if (pairs.empty()) return;
  const Assessment assessment = assess();
  if (!assessment.complete) return;
  const std::vector<Pair> accusations = contradictions_among(std::move(pairs), assessment.findings, has_claim_.size(),
                                                             roster_, draw_.schedule, measurements_);
  for (const auto [witness, host] : accusations) {
    contradicted_.insert(host);
    for (const std::uint32_t accuser : {witness, is_made_up(witness + 1) ? witness + 1 : witness}) {
      const auto reply = entry_of(draw_.schedule, {host}, {accuser});
      if (!reply || measurements_[*reply].asked()) continue;
      measurements_[*reply] = measurements_[entry_of(draw_.schedule, {accuser}, {host}).value()];
      made_up_replies_.push_back({host, accuser});
    }
  }
  if (!accusations.empty()) choose_judged_part(accusations);
}

bool StudyEpoch::is_made_up(std::uint32_t row) const {
  return row > has_claim_.size() && (row - has_claim_.size()) % 2 == 1;
}

// It uses the samples up.
void StudyEpoch::check_physics() {
  std::vector<LatencySample> counted = std::move(samples_);
  keep_counted(counted, draw_.schedule, measurements_);
  std::erase_if(counted,
                [&](const LatencySample& each) { return each.to >= has_claim_.size() || !has_claim_[each.to]; });
  std::vector<SuspectHost> suspects;
  try {
    suspects = check_samples(roster_.positions(), counted);
  } catch (const BeatsLight&) {  // Beside trusted hosts any number of claims may be false, so only those hosts show a
                                 // wrong unit.
    if (sources_.trusted.empty() || mostly_conflict(roster_.positions(), counted)) throw;
    notice_("most claims would need signals faster than light in fibre. Check that the times are whole round trips");
  }
  if (suspects.empty()) return;
  notice_(
      fmt::format("relays whose claims or times would need signals faster than light in fibre: {} of {}, above all {}",
                  suspects.size(), has_claim_.size() + (roster_.ids.size() - has_claim_.size()) / 2,
                  quoted_text(roster_.ids[suspects.front().host])));
}

// As when probes ping a few targets.
void StudyEpoch::tell_of_untimed() const {
  const Measurements heard = incoming(draw_.schedule, measurements_);
  std::size_t timers = 0;
  std::size_t untimed = 0;
  for (RelayIndex host; host.value < subjects_.size(); ++host.value) {
    if (std::ranges::none_of(draw_.schedule.part_of(measurements_, host), &RoundTrip::asked)) continue;
    ++timers;
    untimed += std::ranges::none_of(draw_.schedule.part_of(heard, host), &RoundTrip::asked) ? 1 : 0;
  }
  if (2 * untimed <= timers) return;
  notice_(
      fmt::format("nobody timed {} of the {} hosts that timed others, so they are no witnesses. To take their "
                  "places on trust, give them with --trusted",
                  untimed, timers));
}

// With no pair there is nothing to fall short of, and a wrong roster would make the study forget every witness.
std::vector<Finding> StudyEpoch::judge(StudyState& state) const {
  Assessment assessment;
  if (measurements_.empty()) {
    notice_(fmt::format("epoch {} is incomplete: no two relays of {} are paired. No relay loses its standing",
                        number_.value, sources_.roster.string()));
  } else if (assessment = assess(); !assessment.complete) {
    notice_(fmt::format(
        "epoch {} is incomplete: --rtts has {} of the {} scheduled round trips. No relay loses its standing",
        number_.value, std::ranges::count_if(measurements_, &RoundTrip::answered), measurements_.size()));
  }
  for (std::uint32_t row = 0; assessment.complete && row < has_claim_.size(); ++row) {
    assessment.findings[row] = amended(row, std::move(assessment.findings[row]));
    if (contradicted_.contains(row)) assessment.standings[row] = {};
  }
  state.record(name(), version_, roster_, assessment);
  if (!assessment.complete) return {};
  return std::move(assessment.findings);
}

std::uint32_t StudyEpoch::row_of(const std::string& id) const {
  const auto judged = judged_ids();
  auto found = std::ranges::find(judged, id);
  if (const auto alias = roster_.ids_by_alias.find(id); found == judged.end() && alias != roster_.ids_by_alias.end()) {
    found = std::ranges::find(judged, alias->second);
  }
  if (const auto usual = usual_spelling(id); found == judged.end() && usual && usual != id) return row_of(*usual);
  if (found == judged.end()) throw Error("the study judges no host {}", quoted_text(id));
  return static_cast<std::uint32_t>(found - judged.begin());
}

Account StudyEpoch::account_of(const std::string& id) const {
  const std::uint32_t row = row_of(id);
  if (measurements_.empty()) throw Error("epoch {} is incomplete: no two relays are paired", number_.value);
  const std::optional<RelayIndex> relay = part_.place_of(row);
  if (!relay)
    return {.relay = {.id = roster_.ids[row], .claim = roster_.claims[row]},
            .finding = {.reason = Reason::kTooFewWitnesses}};
  const Schedule& schedule = part_.draw.schedule;
  Measurements measured = sources_.trusted.empty() ? part_.measurements : measurements_;
  for (const auto [host, accuser] : made_up_replies_) {
    if (const auto entry = entry_of(schedule, part_.place_of(host).value(), part_.place_of(accuser).value()))
      measured[*entry] = {RoundTrip::kNotAsked};
  }
  std::vector<Audited> hosts;
  Bitmap reported;
  for (RelayIndex place; const std::uint32_t each : part_.rows) {
    hosts.push_back({.id = roster_.ids[each], .claim = roster_.claims[each]});
    if (std::ranges::any_of(schedule.part_of(measured, place), &RoundTrip::asked)) reported.add(place.value);
    ++place.value;
  }
  Explanation seen = rules_.explain(parameters_, part_.subjects, part_.draw, part_.measurements, number_)(*relay);
  seen.finding = amended(row, seen.finding);
  if (seen.proving && contradicted_.contains(row)) seen.proving->step = Explanation::Proving::Step::kBarred;
  if (seen.proving && !sources_.trusted.empty()) seen.proving->far_percent.reset();
  for (Explanation::Ballot& ballot : seen.ballots) ballot.stranger &= sources_.beacon.has_value();
  Account account = account_in({version_, parameters_.model, hosts, schedule, measured, reported}, *relay, seen);
  std::map<std::string, std::size_t> places;  // A made-up neighbour has its witness's id, and is shown as one with it.
  for (const Testimony& each : std::exchange(account.testimonies, {})) {
    const auto [place, is_new] = places.try_emplace(each.partner.id, account.testimonies.size());
    if (is_new) {
      account.testimonies.push_back(each);
    } else {
      account.testimonies[place->second].weight += each.weight;
    }
  }
  return account;
}

}  // namespace driftway
