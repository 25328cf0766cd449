#include "log/inclusion.h"

#include <map>

#include "log/due_changes.h"

namespace driftway {
namespace {

// With at most f false values among 2f+1, it lies between two honest ones.
template <typename Value>
Value median(const std::vector<List>& lists, Value List::* field) {
  std::vector<Value> values(lists.size());
  std::ranges::transform(lists, values.begin(), field);
  std::ranges::sort(values);
  return values[values.size() / 2];
}

Bitmap named_by(std::size_t enough, const std::vector<List>& lists, Bitmap List::* field) {
  std::vector<const Bitmap*> sets(lists.size());
  std::ranges::transform(lists, sets.begin(), [field](const List& list) { return &(list.*field); });
  return Bitmap::shared_by(enough, sets);
}

// By slot, since a quorum's lists may name a tenth of the roster each, and a leader counts them while all others wait.
class NameTally {
 public:
  explicit NameTally(const Context& context) : slots_(change_slots(context)) {}

  std::size_t count(const ChangeName& name) {  // Returns how often it has been counted.
    by_slot_.resize(slots_);
    auto& rivals = by_slot_.at(name.slot);
    const auto found = std::ranges::find(rivals, name, &Counted::name);
    return ++(found != rivals.end() ? *found : rivals.emplace_back(Counted{name})).times;
  }

 private:
  struct Counted {
    ChangeName name;
    std::size_t times = 0;
  };

  std::uint32_t slots_;
  std::vector<std::vector<Counted>> by_slot_;
};

// It may lie before the epoch's own close, so that a schedule which wrong clocks have set is put right with them.
WallTime nearest_close_on_grid(const Context& context, WallTime time) {
  constexpr Seconds kLongestStep = std::chrono::years{1000};
  const Milliseconds length = context.genesis().epoch_length;
  const WallTime close = context.state.closes_at;
  const WallTime earliest = close - kLongestStep / length * length;
  return earliest + (std::clamp(time, earliest, close + kLongestStep) - earliest + length / 2) / length * length;
}

}  // namespace

Bitmap Inclusion::changed_slots() const {
  Bitmap slots;
  for (const ChangeName& name : changes) slots.add(name.slot);
  return slots;
}

bool Inclusion::permits(const Context& context, const Part& checked_change) const {
  const auto change = body_of<Change>(checked_change.bytes);
  if (!context.has_old_form()) return changes.contains(name_of(context, change));
  const std::optional<Digest> needed = listing_needed(change, context.state.roster);
  return !needed || listings.contains(*needed);
}

Bitmap unlisted_by(const Context& context, std::span<const Part> parts) {
  std::vector<List> lists;
  for (const Part& part : parts) lists.push_back({.listed = List::listed_in(part.bytes)});
  Bitmap roster;
  roster.add_run(0, context.state.roster.size());
  return roster - named_by(context.thresholds.one_honest(), lists, &List::listed);
}

Inclusion inclusion_of(const Context& context, std::span<const Part> parts) {
  const std::size_t enough = context.thresholds.one_honest();
  Inclusion inclusion;
  std::vector<List> lists;
  NameTally names(context);
  for (const Part& part : parts) {
    for (const ChangeName& name : std::exchange(lists.emplace_back(body_of<List>(part.bytes)).changes, {})) {
      if (names.count(name) == enough) inclusion.changes.insert(name);
    }
  }
  inclusion.reports = named_by(enough, lists, &List::reports);
  inclusion.nonces = named_by(enough, lists, &List::nonces);
  std::map<Digest, std::size_t> times_listed;
  for (const List& list : lists) {
    for (const Digest& listing : list.listings.value_or(std::vector<Digest>{})) {
      if (++times_listed[listing] == enough) inclusion.listings.insert(listing);
    }
  }
  inclusion.cutoff = median(lists, &List::time);
  const WallTime nearest = nearest_close_on_grid(context, inclusion.cutoff);
  inclusion.closed_at = std::min(context.state.closes_at, nearest);
  inclusion.next_close = nearest + context.genesis().epoch_length;
  inclusion.directory_size = median(lists, &List::directory_size);
  inclusion.previous_was_late =
      static_cast<std::size_t>(std::ranges::count(lists, true, &List::previous_was_late)) >= enough;
  return inclusion;
}

}  // namespace driftway
