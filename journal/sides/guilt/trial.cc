#include "audit/trial.h"

#include <algorithm>
#include <ranges>

namespace driftway::scoring {
namespace {

constexpr int kRounds = 8;
constexpr Kilometres kFar{600};

// What a side is taken to have before any report.
constexpr Backing kPriorRecord{2 * share_of(40), 2 * kOne};
constexpr Backing kPriorGuilt{3 * share_of(40), 3 * kOne};

// Bad routes give honest sides poor records, and a wrong convict gives them guilt, so neither can decide alone.
constexpr std::int64_t kRecordGrace = share_of(18);
constexpr std::int64_t kBestRecord = share_of(80);
constexpr std::int64_t kLeastGuilt = share_of(10);
constexpr std::int64_t kMostGuilt = share_of(85);
constexpr std::int64_t kMeritOfNeither = share_of(15);  // The story that both sides lie.

std::vector<std::int64_t> records_of(const std::vector<BackingByDirection>& by_side) {
  std::vector<std::int64_t> records;
  records.reserve(by_side.size());
  for (const BackingByDirection& by_direction : by_side) {
    records.push_back(std::ranges::min(
        by_direction | std::views::transform([](const Backing& backing) { return backing.share(kPriorRecord); })));
  }
  return records;
}

// At most one side of a town is honest. The odds go by the square of size and the cube of merit.
Trust trust_of(const Trial& trial, const Sides& sides) {
  Trust trust;
  for (Side side = 0; side < sides.count(); ++side) {
    const Side rival = rival_of(side);
    const std::int64_t larger = std::max({sides.sizes[side], sides.sizes[rival], std::int64_t{1}});
    const auto odds = [&](std::int64_t size, std::int64_t merit) {
      return square(kOne * size / larger * merit) * merit;
    };
    const std::int64_t own = odds(sides.sizes[side], trial.merit(side));
    trust.push_back(kOne * own / (own + odds(sides.sizes[rival], trial.merit(rival)) + odds(larger, kMeritOfNeither)));
  }
  return trust;
}

}  // namespace

Trial::Trial(const Evidence& evidence, const Voices& entitled, const Sides& sides)
    : records(sides.count(), kBestRecord), perjury{std::vector<Backing>(sides.count())} {
  const Outsiders outsiders(evidence, entitled, sides);
  trust = trust_of(*this, sides);
  for (int round = 0; round < kRounds; ++round) {
    records = records_of(outsiders.backing(trust, kFar));
    if (round > 0) perjury = outsiders.perjury(trust);  // Size alone convicts nobody.
    trust = trust_of(*this, sides);
  }
  const std::vector<BackingByDirection> backing = outsiders.backing(trust, Outsiders::kNearest);
  for (Side side = 0; side < sides.count(); ++side) {
    checked.push_back(std::ranges::min(backing[side], {}, &Backing::given).given >= kOne * sides.sizes[side]);
  }
}

std::int64_t Trial::guilt(Side side) const { return perjury.by_side[side].share(kPriorGuilt); }

std::int64_t Trial::merit(Side side) const {
  return (std::min(records[side], kBestRecord) + kRecordGrace) *
         (kOne - std::clamp(guilt(side), kLeastGuilt, kMostGuilt)) / kOne;
}

}  // namespace driftway::scoring
