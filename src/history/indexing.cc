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
    std::vector<Epoch> lacking = index.lacking({std::max(volume, Epoch{1}), std::exchange(epoch, volume)});
    index.add(volume, [&]() -> std::optional<Verdict> {
      while (goes_on && !lacking.empty()) {
        const Epoch next = lacking.back();
        lacking.pop_back();
        if (std::optional<Verdict> verdict = verdict_or_blank(archive, next)) {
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

// Empty unless the archive holds the epoch's block, and this program knows its rules.
std::optional<Timings> load_timings(const Context& context, const Archive& archive) {
  const std::optional<Block> block = archive.load<Block>(Table::kBlock, context.epoch());
  return block && context.rules != nullptr ? std::optional(timings_of(context, block->body)) : std::nullopt;
}

std::optional<Timings> load_timings(const std::shared_ptr<const Network>& network, const Archive& archive,
                                    Epoch epoch) {
  std::optional<State> state = archive.load<State>(Table::kState, epoch);
  return state ? load_timings(Context(network, std::move(*state)), archive) : std::nullopt;
}

// Goes from later epochs to earlier ones, and keeps what the next window shares with the last.
class Examiner {
 public:
  Examiner(const Index& index, const std::shared_ptr<const Network>& network, const Archive& archive,
           SavedTimings& saved)
      : index_(index), network_(network), archive_(archive), saved_(saved) {}

  std::optional<std::vector<Alarm>> alarms_in(std::span<const Epoch> epochs) {
    timings_.erase(timings_.upper_bound(epochs.front()), timings_.end());
    AlarmWindow window;
    for (const Epoch epoch : epochs.first(std::min<std::size_t>(epochs.size(), 2))) {
      std::optional<Timings>& timings = timings_[epoch];
      if (!timings) timings = saved_.read(epoch);
      if (!timings) {
        timings = load_timings(network_, archive_, epoch);
        if (!timings) return std::nullopt;
        saved_.keep(epoch, *timings);
      }
      window.timings.push_back(&*timings);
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
    std::vector<Epoch> unread;
    std::ranges::copy_if(epochs, std::back_inserter(unread), [&](Epoch epoch) { return !rolls_.contains(epoch); });
    for (auto epoch = unread.begin(); Roll & roll : index_.rolls(unread)) rolls_[*epoch++] = std::move(roll);
    std::vector<const Roll*> rolls;
    for (const Epoch epoch : epochs) rolls.push_back(&rolls_[epoch]);
    return rolls;
  }

  const Index& index_;
  const std::shared_ptr<const Network>& network_;
  const Archive& archive_;
  std::map<Epoch, Roll> rolls_;
  SavedTimings& saved_;
  std::map<Epoch, std::optional<Timings>> timings_;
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

void save_timings(const Context& sealed, const Archive& archive, SavedTimings& saved) {
  if (const auto timings = load_timings(sealed, ForgivingArchive(archive))) saved.keep(sealed.epoch(), *timings);
}

bool update_index(Index& index, const std::shared_ptr<const Network>& network, const Archive& archive, Epoch end,
                  const std::function<bool()>& may_go_on, SavedTimings* saved) {
  index.repair();
  const ForgivingArchive log(archive);
  std::vector<EpochRange> skipped;
  for (const Gap& gap : Gaps::of(log).all) {
    if (gap.record.first_epoch() <= end) skipped.push_back({gap.record.base + 1, gap.record.first_epoch()});
  }
  log.throw_any_failure();  // Without the gaps, an orphan would pass for an epoch of the line.
  index.set_skipped(std::move(skipped));
  if (!add_verdicts(index, log, end, may_go_on)) return false;
  SavedTimings none;
  Examiner examiner(index, network, log, saved == nullptr ? none : *saved);
  const std::set<Epoch> examined = index.examined_by_this_version(end);
  bool has_worked = false;
  for (std::vector<EpochNote> notes = index.notes({{}, end}); !notes.empty(); notes.pop_back()) {
    if (!notes.back().complete || examined.contains(notes.back().epoch)) continue;
    const std::vector<Epoch> epochs = window_epochs(notes);
    if (epochs.empty()) continue;
    if (std::exchange(has_worked, false) && !may_go_on()) return false;  // Not after the last: it holds much memory.
    const auto& earlier = notes.back().alarms;
    const auto alarms = earlier ? examiner.revised(epochs, earlier->size()) : examiner.alarms_in(epochs);
    if (!alarms) continue;
    index.add_alarms(epochs.front(), *alarms);
    has_worked = true;
  }
  log.throw_any_failure();
  return true;
}

}  // namespace driftway::history
