// One seed's run of a restart. A disaster stalls the log. Most seeds then go through a turmoil of records, cuts,
// crashes and restored disks. Once that is over, one command must be enough. At last all who were lost may return.
#include "lab/sim/adversary.h"
#include "lab/sim/faults.h"
#include "lab/sim/restarter.h"
#include "lab/sim/senders.h"
#include "lab/sim/trial.h"
#include "log/replay.h"

namespace driftway::sim {
namespace {

constexpr Time kForGood = std::chrono::days{1};
constexpr Seconds kTakenForAStall{100};
constexpr int kEpochsToSpreadAnOrphan = 4;

// Two fifths of the relays take no part. They are all honest, except in a silence.
enum class Disaster : std::uint8_t { kDeath, kSilence, kCutOff, kLostTickets };
constexpr std::array kDisasterNames{"40% die", "the colluders and 28% of the honest fall silent",
                                    "the committee is cut off", "40% lose their disks"};

// Colluders have 15% of the relays, and no committee gives them over f seats.
Shape draw_restart_shape(Dice& dice, Disaster disaster) {
  const std::uint32_t relays = dice.chance(0.7) ? 10 : one_of(dice, {20U, 20U, 20U, 40U});
  Shape shape{.colluding_relays = 15 * relays / 100, .epoch_length = Seconds{240}};
  shape.honest_relays = relays - shape.colluding_relays;
  shape.honest_nodes = std::min(shape.honest_relays, 17U);
  shape.colluding_nodes = std::min(shape.colluding_relays, 1 + dice.below(2));
  shape.followers = dice.chance(0.25) ? 1 : 0;
  const bool may_seal_alone = disaster == Disaster::kCutOff || dice.chance(0.7);  // If the victims are cut off.
  shape.seats =
      std::max(3 * shape.colluding_relays + 1, may_seal_alone ? one_of(dice, {4U, 5U}) * relays / 10 : relays);
  shape.term_epochs = 3 + dice.below(2);
  shape.recent_epochs = dice.chance(0.4) ? 2 + dice.below(3) : shape.recent_epochs;
  shape.real_audit = dice.chance(0.04);
  if (dice.chance(0.2)) shape.first_rules = kOldestRules;  // The disaster then strikes the first state of version 5.
  return shape;
}

// Their nodes take nearly all of the overlay's draws.
Shape with_newcomers(Shape shape) {
  shape.newcomer_nodes = 16;
  shape.newcomer_relays = shape.most_changes = 20 * (shape.honest_relays + shape.colluding_relays);
  shape.first_rules = kNewestRules;  // Version 4 seats a newcomer at once.
  shape.real_audit = false;
  return shape;
}

// With only 45% of the relays honest and left, the colluders' reports are needed.
TrickMix draw_restart_mix(Dice& dice, Disaster disaster) {
  std::vector<Trick> tricks{Trick::kStall,     Trick::kEchoVotes,     Trick::kFalseLists,    Trick::kEquivocate,
                            Trick::kHideBlock, Trick::kFalseDealings, Trick::kFalseOpenings, Trick::kDropCountry};
  if (disaster == Disaster::kSilence) tricks = all_tricks();
  std::erase_if(tricks, [&](Trick) { return !dice.chance(0.25); });
  return {tricks};
}

class RestartTrial {
 public:
  RestartTrial(Simulation& simulation, Adversary& adversary, Disaster disaster)
      : simulation_(simulation), adversary_(adversary), disaster_(disaster) {}

  void play(bool has_turmoil);

 private:
  void strike();
  void choose_victims();
  void cut_victims_off();
  void stir();
  void command_at_random();
  void restore_a_disk();
  void calm_down();
  void demand_a_verdict();
  void demand_orphans_everywhere();
  Machine& any_endorser();  // Or any node, if there is none.
  void bring_the_committee_back();
  Machine& any_node() { return *honest_[dice_.below(honest_.size())]; }

  Simulation& simulation_;
  Adversary& adversary_;
  Disaster disaster_;
  Timeline& timeline_ = simulation_.timeline;
  Dice& dice_ = timeline_.dice;
  const ReferenceLog& reference_ = simulation_.reference;
  const std::vector<Machine*> honest_ = simulation_.honest_machines();
  Senders senders_{simulation_};
  Faults faults_{simulation_};
  Restarter restarter_{simulation_};
  std::vector<Machine*> victims_;
  std::map<Host, Disk> backups_;
  std::set<Machine*> restored_;
};

// Those with the most seats.
void RestartTrial::choose_victims() {
  const Shape& shape = simulation_.shape;
  std::size_t left = 2 * (shape.honest_relays + shape.colluding_relays) / 5;
  if (disaster_ == Disaster::kSilence) left -= shape.colluding_relays;
  std::multimap<std::size_t, Machine*, std::greater<>> by_seats;
  for (Machine* node : honest_) by_seats.emplace(node->view().seats.size(), node);
  for (const auto& [seats, node] : by_seats) {
    const std::size_t relays = node->installation.settings.relays.size();
    if (node->host >= shape.honest_nodes || relays > left) continue;
    left -= relays;
    victims_.push_back(node);
  }
}

void RestartTrial::cut_victims_off() {
  Cut cut;
  for (const Machine* node : victims_) cut.sides[node->host] = 1;
  faults_.partition(std::move(cut), kForGood);
}

// Before the reports, or once the pledges are out, or while the epoch is being decided.
void RestartTrial::strike() {
  while (!reference_.open().context->takes_attendance()) simulation_.run_epochs(1);
  if (simulation_.shape.first_rules != kOldestRules)
    simulation_.run_epochs(1 + dice_.below(simulation_.shape.term_epochs));
  const Time before_close = one_of<Time>(dice_, {Seconds{150}, Seconds{5}, Seconds{5}, timeline_.draw(Time{-600}, {})});
  simulation_.run_for(Seconds{10});
  for (const Machine* node : honest_) backups_[node->host] = node->disk;
  choose_victims();
  simulation_.run_for(reference_.open().closes_at() - before_close - timeline_.now());
  simulation_.disturb(kForGood);
  timeline_.note("{}", kDisasterNames.at(std::to_underlying(disaster_)));
  if (disaster_ == Disaster::kCutOff) return cut_victims_off();
  for (Machine* node : victims_) {
    if (disaster_ != Disaster::kLostTickets) node->lose_power();
    if (disaster_ == Disaster::kLostTickets) faults_.lose_disk(*node, Loss::kRestored, backups_.at(node->host));
  }
}

// Some of one side get a record, and the rest of it may get a rival.
void RestartTrial::command_at_random() {
  const int side = dice_.chance(0.2) && !simulation_.fabric.cut().sides.empty() ? 1 : 0;
  std::optional<RestartRecord> record = restarter_.propose(side);
  if (!record) return;
  Attempt& attempt = record->attempts.back();
  if (dice_.chance(0.2)) attempt.draw = dice_.below(kRestartDraws);  // Its committee may well be dead.
  std::vector<Machine*> asked;
  std::vector<Machine*> others;
  const double share = one_of(dice_, {0.3, 0.5, 0.8, 1.0, 1.0});
  for (Machine* node : honest_) {
    const bool hears_of_it = simulation_.fabric.cut().side_of(node->host) == side || dice_.chance(0.1);
    (hears_of_it && dice_.chance(share) ? asked : others).push_back(node);
  }
  restarter_.publish(*record, asked);
  if (!dice_.chance(0.4)) return;
  attempt.draw = (attempt.draw + 1) % kRestartDraws;
  attempt.first_epoch = attempt.first_epoch + dice_.below(2) * simulation_.shape.term_epochs;
  const bool asks_all = dice_.chance(0.5);
  faults_.later(timeline_.draw({}, Seconds{40}),
                [this, record, nodes = asks_all ? honest_ : others] { restarter_.publish(*record, nodes); });
}

Machine& RestartTrial::any_endorser() {
  std::vector<Machine*> endorsers = honest_;
  std::erase_if(endorsers, [](const Machine* node) { return !node->is_running() || !node->view().restart.endorsed; });
  return endorsers.empty() ? any_node() : *endorsers[dice_.below(endorsers.size())];
}

void RestartTrial::bring_the_committee_back() {
  timeline_.note("the old committee returns");
  faults_.partition({}, {});
  for (Machine* node : victims_) node->start();
}

// A victim makes up for it in the end, since no design bears the loss of over 40%.
void RestartTrial::restore_a_disk() {
  Machine& node = any_endorser();
  if (disaster_ == Disaster::kLostTickets || !node.is_running() || 2 * restored_.size() >= victims_.size() - 1) return;
  restored_.insert(&node);
  faults_.lose_disk(node, one_of(dice_, {Loss::kEmptied, Loss::kRestored, Loss::kDoubted}), backups_.at(node.host));
}

void RestartTrial::stir() {
  const std::vector<std::function<void()>> events{
      [this] { command_at_random(); },
      [this] { command_at_random(); },
      [this] { restore_a_disk(); },
      [this] { restore_a_disk(); },
      [this] { faults_.partition(faults_.draw_cut(0.4), kForGood); },
      [this] { cut_victims_off(); },
      [this] { bring_the_committee_back(); },
      [this] {
        restarter_.withdraw();  // As if operators had given their commands once.
        faults_.kill(any_endorser(), timeline_.draw({}, Seconds{5}));
      },
      [this] {
        for (Machine* node : honest_) {
          if (!node->is_up() || dice_.chance(0.5)) continue;
          faults_.crash_in_commit(*node, static_cast<CrashPoint>(dice_.below(3)), dice_.below(4),
                                  timeline_.draw({}, Seconds{20}));
        }
      },
      [this] { adversary_.endorses_all = !adversary_.endorses_all; },
      [this] {
        const auto& records = simulation_.promises.records();
        if (!records.empty()) adversary_.show_restart(std::next(records.begin(), dice_.below(records.size()))->second);
      }};
  const Time length = simulation_.shape.epoch_length;
  const auto wait = [&] {
    simulation_.run_for(timeline_.draw({}, one_of<Time>(dice_, {Seconds{3}, Seconds{30}, Seconds{30}, 2 * length})));
  };
  adversary_.endorses_all = dice_.chance(0.3);
  wait();
  command_at_random();
  simulation_.run_for(timeline_.draw({}, length / 6));
  for (std::uint32_t left = 2 + dice_.below(8); left > 0; --left) {
    events[dice_.below(events.size())]();
    wait();
  }
  if (dice_.chance(0.4)) return;
  bring_the_committee_back();
  simulation_.run_for(timeline_.draw(length / 8, 2 * length));
}

void RestartTrial::calm_down() {
  faults_.heal();
  if (disaster_ != Disaster::kDeath && disaster_ != Disaster::kSilence) return;
  std::size_t owed = 0;
  for (const Machine* node : restored_) owed += node->installation.settings.relays.size();
  for (Machine* node : victims_) {
    owed > 0 ? node->start() : node->lose_power();
    if (!restored_.contains(node)) owed -= std::min(owed, node->installation.settings.relays.size());
  }
}

// A log that has sealed one epoch may be that of a returning committee, which stops there.
void RestartTrial::demand_a_verdict() {
  const auto furthest = [this] {
    Epoch epoch;
    for (const Machine* node : restarter_.nodes_on(0)) epoch = std::max(epoch, node->head().epoch);
    return epoch;
  };
  for (int sealed = 0; sealed < 3; ++sealed) {
    const Epoch open = furthest();
    const Time to_close = std::max(reference_[open].closes_at() - timeline_.now(), Time{});
    if (simulation_.run_until([&] { return furthest() > open; }, to_close + kTakenForAStall)) continue;
    restarter_.restart();
    ++timeline_.counts["check: restarts by one command"];
    return;
  }
  ++timeline_.counts["seen: the log went on without a further command"];
}

void RestartTrial::demand_orphans_everywhere() {
  const Gaps gaps = Gaps::of(honest_.front()->disk);
  for (Epoch epoch; epoch < reference_.open_epoch(); epoch = epoch + 1) {
    const auto holds = [&](const Machine* node) { return node->disk.has(Table::kOpenings, epoch); };
    if (gaps.that_skips(epoch) == nullptr || std::ranges::none_of(honest_, holds)) continue;
    // A node without relays is no keeper. Of an orphan that is no longer recent it has only the seal.
    const auto has_done_its_part = [&](const Machine* node) {
      const NodeSettings& settings = node->installation.settings;
      const bool is_old = epoch < gaps.back_from(node->head().epoch, settings.recent_epochs);
      return holds(node) || (settings.relays.empty() && is_old && node->disk.has(Table::kSeal, epoch));
    };
    for (int waited = 0; !std::ranges::all_of(honest_, has_done_its_part); ++waited) {
      demand(waited < kEpochsToSpreadAnOrphan, "Saved: some keepers still lack the orphan of epoch {}", epoch.value);
      simulation_.run_epochs(1);
    }
    const Machine& drawn = any_node();
    const Disk& disk = (holds(&drawn) ? &drawn : *std::ranges::find_if(honest_, holds))->disk;
    demand(recompute(simulation_.population.network(), disk, epoch).statement == reference_[epoch].statement,
           "Identical: the orphan of epoch {} recomputes to another statement", epoch.value);
    ++timeline_.counts["check: orphans kept by all"];
  }
}

void RestartTrial::play(bool has_turmoil) {
  adversary_.pledges_for_all = true;
  strike();
  if (has_turmoil) {
    stir();
    calm_down();
  }
  const bool is_silent = disaster_ == Disaster::kSilence;
  adversary_.endorses_all = adversary_.pledges_for_all = !is_silent;
  const bool look_alive = dice_.chance(0.5) && std::ranges::count(adversary_.mix.tricks, Trick::kStall) != 0;
  const Shape& shape = simulation_.shape;
  for (Host host = shape.honest_nodes; is_silent && !look_alive && host < shape.honest_nodes + shape.colluding_nodes;
       ++host) {
    faults_.kill(simulation_.machines[host], kForGood);
  }
  senders_.timings = {Timing::kInTime};
  demand_a_verdict();
  if (!simulation_.fabric.cut().sides.empty()) simulation_.run_for(timeline_.draw({}, 2 * shape.epoch_length));

  faults_.heal();
  adversary_.pledges_for_all = true;
  for (Machine* node : victims_) node->start();
  demand_recovery(simulation_);
  for (const Machine* node : honest_) {
    demand(Gaps::of(node->disk).newest_start() == reference_.newest_restart(), "Restart: node {} has missed one",
           node->host);
  }
  demand_orphans_everywhere();
  senders_.ask_again();
  reference_.check_recompute(any_node());
}

}  // namespace

TrialResult run_restart_trial(std::uint64_t seed, const TrialOptions& options) {
  Dice dice{seed, 'r'};
  const auto disaster = static_cast<Disaster>(seed % kDisasterNames.size());
  const bool has_turmoil = seed / kDisasterNames.size() % 3 != 0;
  Shape shape = draw_restart_shape(dice, disaster);
  if (options.is_hourly) shape.epoch_length = std::chrono::hours{1};
  if (options.has_defaults) shape = at_the_defaults(shape);
  if (options.has_newcomers) shape = with_newcomers(shape);
  Simulation simulation(shape, seed);
  Adversary adversary(simulation, draw_restart_mix(dice, disaster));
  RestartTrial trial(simulation, adversary, disaster);
  TrialResult result = result_of(simulation, adversary.mix, options, [&] { trial.play(has_turmoil); });
  ++result.counts[fmt::format("seeds: {}{}", kDisasterNames.at(seed % kDisasterNames.size()),
                              has_turmoil ? ", and a turmoil" : "")];
  if (result.is_paused) result.violation = "Restart: the log is still paused";
  return result;
}

}  // namespace driftway::sim
