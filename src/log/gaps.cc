#include "log/gaps.h"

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

bool Gaps::may_be_orphan(Epoch epoch) const {
  const Gap* gap = that_skips(epoch);
  return gap != nullptr &&
         (epoch == gap->record.base + 1 || std::ranges::count(gap->record.attempts, epoch, &Attempt::first_epoch) != 0);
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
  for (; steps > 0 && epoch != Epoch{0}; --steps) epoch = before(epoch);
  return epoch;
}

}  // namespace driftway
