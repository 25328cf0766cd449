#include "history/indexing.h"

#include "log/gaps.h"
#include "log/judging.h"

namespace driftway::history {
namespace {

// One epoch that cannot be read must not keep all others out of the history. It is taken for missing, and reported
// last.
class ForgivingArchive final : public Archive {
 public:
  explicit ForgivingArchive(const Archive& archive) : archive_(archive) {}

  std::optional<Bytes> get(const Key& key) const override try { return archive_.get(key); } catch (const Error& cause) {
    failure_ = cause.what();
    return std::nullopt;
  }

  void throw_any_failure() const {
    if (failure_) throw LogUnreadable("{}", *failure_);
  }

 private:
  const Archive& archive_;
  mutable std::optional<std::string> failure_;
};

// An incomplete epoch's seal says all that its verdict would.
std::optional<Verdict> verdict_or_blank(const Archive& archive, Epoch epoch) {
  if (std::optional<Verdict> verdict = archive.load<Verdict>(Table::kVerdict, epoch)) return verdict;
  const std::optional<Seal> seal = archive.load<Seal>(Table::kSeal, epoch);
  if (!seal || seal->statement.complete) return std::nullopt;
  return Verdict{.epoch = epoch, .closed_at = seal->statement.closed_at};
}

bool add_verdicts(Index& index, const Archive& archive, Epoch end, const std::function<bool()>& may_go_on) {
  bool goes_on = true;
  for (Epoch epoch = end; goes_on && epoch > Epoch{1};) {
    const Epoch volume = volume_of(epoch - 1);
    const std::vector<EpochNote> known = index.notes({volume, epoch});
    index.add(volume, [&]() -> std::optional<Verdict> {
      while (goes_on && epoch > std::max(volume, Epoch{1})) {
        epoch = epoch - 1;
        if (std::ranges::binary_search(known, epoch, {}, &EpochNote::epoch)) continue;
        if (std::optional<Verdict> verdict = verdict_or_blank(archive, epoch)) {
          goes_on = may_go_on();
          return verdict;
        }
      }
      return std::nullopt;
    });
    goes_on = goes_on && may_go_on();  // To find that a whole volume is not kept is work too.
  }
  return goes_on;
}

// The epochs of the alarm window of the last of `notes`. Empty if the index lacks one: a guess could differ by node.
std::vector<Epoch> window_epochs(std::span<const EpochNote> notes) {
  std::vector<Epoch> epochs;
  for (Epoch wanted = notes.back().epoch; wanted != Epoch{0} && epochs.size() < kAlarmEpochs; wanted = wanted - 1) {
    if (notes.empty() || notes.back().epoch != wanted) return {};
    if (notes.back().complete) epochs.push_back(wanted);
    notes = notes.first(notes.size() - 1);
  }
  return epochs;
}

// Null unless the archive holds the epoch's block and state, and this program knows its rules.
std::shared_ptr<const Timings> load_timings(const std::shared_ptr<const Network>& network, const Archive& archive,
                                            Epoch epoch, std::shared_ptr<const Context> context) {
  const std::optional<Block> block = archive.load<Block>(Table::kBlock, epoch);
  if (!block) return nullptr;
  if (!context || context->epoch() != epoch) {
    std::optional<State> state = archive.load<State>(Table::kState, epoch);
    if (!state) return nullptr;
    context = std::make_shared<const Context>(network, std::move(*state));
  }
  return context->rules == nullptr ? nullptr : std::make_shared<const Timings>(timings_of(*context, block->body));
}

// Goes from later epochs to earlier ones, and keeps what the next window shares with the last.
class Examiner {
 public:
  Examiner(const Index& index, const std::shared_ptr<const Network>& network, const Archive& archive, AtHand& at_hand)
      : index_(index), network_(network), archive_(archive), at_hand_(at_hand), timings_(at_hand.newest_timings) {}

  std::optional<std::vector<Alarm>> alarms_in(std::span<const Epoch> epochs) {
    timings_.erase(timings_.upper_bound(epochs.front()), timings_.end());
    AlarmWindow window;
    for (const Epoch epoch : epochs.first(std::min<std::size_t>(epochs.size(), 2))) {
      if (!timings_.contains(epoch))
        timings_[epoch] = load_timings(network_, archive_, epoch, std::exchange(at_hand_.context, {}));
      const std::shared_ptr<const Timings>& timings = timings_[epoch];
      if (!timings) return std::nullopt;
      window.timings.push_back(timings.get());
      auto& newest = at_hand_.newest_timings;
      if (newest.lower_bound(epoch) == newest.end()) newest = {{epoch, timings}};
    }
    window.rolls = rolls_of(epochs);
    for (std::size_t back = 0; back < window.timings.size(); ++back) {
      require(window.timings[back]->schedule.first.size() == window.rolls[back]->size() + 1,
              "the history does not have the relays of the stored roster");
    }
    return alarms_of(window);
  }

  // For an epoch that an earlier version has examined. Empty if the relays of its alarms are lost.
  std::optional<std::vector<Alarm>> revised(std::span<const Epoch> epochs, std::size_t alarms_noted) {
    const std::vector<Alarm> earlier = index_.alarms(epochs.front());
    if (earlier.size() < alarms_noted) return std::nullopt;
    return revised_alarms(rolls_of(epochs), earlier);
  }

 private:
  std::vector<const Roll*> rolls_of(std::span<const Epoch> epochs) {
    rolls_.erase(rolls_.upper_bound(epochs.front()), rolls_.end());
    std::vector<const Roll*> rolls;
    for (const Epoch epoch : epochs) {
      if (!rolls_.contains(epoch)) rolls_[epoch] = index_.roll(epoch);
      rolls.push_back(&rolls_[epoch]);
    }
    return rolls;
  }

  const Index& index_;
  const std::shared_ptr<const Network>& network_;
  const Archive& archive_;
  std::map<Epoch, Roll> rolls_;
  AtHand& at_hand_;
  std::map<Epoch, std::shared_ptr<const Timings>> timings_;
};

}  // namespace

Timings timings_of(const Context& context, const Body& body) {
  Timings timings{context.schedule, measurements_of(context, body)};
  if (context.state.rules != RuleVersion{1}) {
    for (RoundTrip& trip : timings.measurements) trip = trip.unmarked();
  }
  // Earlier releases have examined those epochs without the dates, and a node may since have dropped their rosters.
  if (context.state.rules <= RuleVersion{3}) return timings;
  for (const Relay& relay : context.state.roster) {  // A new port or key leaves it verified.
    timings.entered.push_back(std::min(relay.last_change, relay.standing.verified_since.value_or(relay.last_change)));
  }
  return timings;
}

bool update_index(Index& index, const std::shared_ptr<const Network>& network, const Archive& archive, Epoch end,
                  const std::function<bool()>& may_go_on, AtHand* at_hand) {
  index.repair();
  const ForgivingArchive log(archive);
  std::vector<EpochRange> skipped;
  for (const Gap& gap : Gaps::of(log).all) {
    if (gap.record.first_epoch() <= end) skipped.push_back({gap.record.base + 1, gap.record.first_epoch()});
  }
  log.throw_any_failure();  // Without the gaps, an orphan would pass for an epoch of the line.
  index.set_skipped(std::move(skipped));
  if (!add_verdicts(index, log, end, may_go_on)) return false;
  AtHand nothing;
  Examiner examiner(index, network, log, at_hand == nullptr ? nothing : *at_hand);
  const std::set<Epoch> examined = index.examined_by_this_version(end);
  for (std::vector<EpochNote> notes = index.notes({{}, end}); !notes.empty(); notes.pop_back()) {
    if (!notes.back().complete || examined.contains(notes.back().epoch)) continue;
    const std::vector<Epoch> epochs = window_epochs(notes);
    if (epochs.empty()) continue;
    const auto& earlier = notes.back().alarms;
    const auto alarms = earlier ? examiner.revised(epochs, earlier->size()) : examiner.alarms_in(epochs);
    if (!alarms) continue;
    index.add_alarms(epochs.front(), *alarms);
    if (!may_go_on()) return false;
  }
  log.throw_any_failure();
  return true;
}

}  // namespace driftway::history
