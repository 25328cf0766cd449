#include "lab/sim/timeline.h"

#include <algorithm>

namespace driftway::sim {
namespace {

constexpr std::uint64_t kMostActionsInAnInstant = 1'000'000;
constexpr std::size_t kMostLines = 200'000;

}  // namespace

void Timeline::at(Time time, std::function<void()> action) {
  heap_.push_back({std::max(time, now_), added_++, std::move(action)});
  std::push_heap(heap_.begin(), heap_.end());
}

bool Timeline::run_next(Time limit) {
  if (heap_.empty() || heap_.front().time > limit) {
    now_ = std::max(now_, limit);
    return false;
  }
  std::pop_heap(heap_.begin(), heap_.end());
  const Entry next = std::move(heap_.back());
  heap_.pop_back();
  run_this_instant_ = next.time == now_ ? run_this_instant_ + 1 : 0;
  demand(run_this_instant_ < kMostActionsInAnInstant, "a node spins: it keeps asking to be woken at once");
  now_ = next.time;
  next.action();
  return true;
}

void Timeline::record(std::string_view line) {
  if (lines_.size() == kMostLines) lines_.pop_front();
  lines_.push_back(fmt::format("{:6}.{:03}  {}\n", now_.count() / 1000, now_.count() % 1000, line));
}

std::string Timeline::trace(std::size_t last_lines) const {
  std::string text;
  for (std::size_t line = lines_.size() - std::min(last_lines, lines_.size()); line < lines_.size(); ++line) {
    text += lines_[line];
  }
  return text;
}

}  // namespace driftway::sim
