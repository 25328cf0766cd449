#include "log/gaps.h"

#include <ranges>

namespace driftway {

Gaps Gaps::read(Reader& reader) {
  Gaps gaps{reader.get<std::vector<Gap>>()};
  for (Epoch reached; const Gap& gap : gaps.all) {
    gap.record.check(1);
    require(gap.record.base >= reached, "the restarts are not in order");
    reached = gap.record.first_epoch();
  }
  return gaps;
}

// Attempts that began after the new base were given up, and one that began at it or before is where the line went.
void Gaps::add(const RestartRecord& valid) {
  for (Gap& gap : all) {
    std::erase_if(gap.record.attempts, [&](const Attempt& attempt) { return attempt.first_epoch > valid.base; });
  }
  std::erase_if(all, [](const Gap& gap) { return gap.record.attempts.empty(); });
  all.push_back({valid, valid.first_epoch()});
}

const Gap* Gaps::that_skips(Epoch epoch) const {
  const auto gap = std::ranges::find_if(all, [&](const Gap& each) { return each.skips(epoch); });
  return gap == all.end() ? nullptr : &*gap;
}

bool Gaps::may_be_orphan(Epoch epoch) const { return std::ranges::binary_search(possible_orphans(), epoch); }

// Each attempt has replaced the committee of one epoch.
std::vector<Epoch> Gaps::possible_orphans() const {
  std::vector<Epoch> stalled;
  for (const Gap& gap : all) {
    for (Epoch epoch = gap.record.base + 1; const Attempt& attempt : gap.record.attempts) {
      stalled.push_back(std::exchange(epoch, attempt.first_epoch));
    }
  }
  return stalled;
}

Epoch Gaps::before(Epoch epoch) const {
  const Gap* gap = that_skips(epoch - 1);
  return gap == nullptr ? epoch - 1 : gap->record.base;
}

Epoch Gaps::after(Epoch epoch) const {
  const Gap* gap = that_skips(epoch + 1);
  return gap == nullptr ? epoch + 1 : gap->record.first_epoch();
}

Epoch Gaps::back_from(Epoch epoch, std::uint32_t steps) const {
  for (const Gap& gap : std::views::reverse(all)) {
    if (gap.record.base >= epoch) continue;
    const std::uint32_t to_the_gap = epoch.value - std::min(epoch, gap.record.first_epoch()).value;
    if (steps <= to_the_gap) break;
    steps -= to_the_gap + 1;
    epoch = gap.record.base;
  }
  return epoch - std::min(steps, epoch.value);
}

std::optional<Epoch> Gaps::opened_by(Epoch epoch) const {
  if (epoch == Epoch{0} || that_skips(epoch - 1) != nullptr) return std::nullopt;
  return epoch - 1;
}

}  // namespace driftway
