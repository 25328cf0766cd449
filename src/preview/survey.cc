#include "preview/survey.h"

#include "base/random.h"

namespace driftway {
namespace {

constexpr std::size_t kLeastOfAKind = 10;
constexpr int kSquareTenths = 5;  // Of a degree.
constexpr Kilometres kLinesGaugedWithin{500};
constexpr int kStandInsTried = 6;
constexpr Microseconds kUnlikenessAKm{15};

class Surveyor {
 public:
  Surveyor(const JudgedEpoch& epoch, Survey& survey)
      : epoch_(epoch),
        schedule_(epoch.draw.schedule),
        survey_(survey),
        heard_(incoming(schedule_, epoch.measurements)),
        rows_(epoch.subjects.size(), Draw::kNobody) {
    for (const Auditee& subject : epoch.subjects) points_.push_back(point_at(subject.claim.position));
    for (std::uint32_t relay = 0; relay < size(); ++relay) lines_.push_back(line_of(relay));
  }

  void keep_relays(std::size_t sample) {
    for (std::uint32_t relay = 0; relay < size(); ++relay) {
      const Position place = epoch_.subjects[relay].claim.position;
      const bool is_witness = epoch_.subjects[relay].standing.witness;
      const bool is_verified = epoch_.verdict.findings[relay].status == Status::kVerified;
      if (is_witness && is_verified) ++survey_.verified_witnesses[place];
      kind_of_.push_back(
          &kinds_[{place.latitude_tenths / kSquareTenths, place.longitude_tenths / kSquareTenths, is_witness}]);
      ++kind_of_.back()->all;
    }
    for (const std::uint32_t relay : random_.permutation(size())) {
      Kind& kind = *kind_of_[relay];
      if (has_just_gone(relay)) continue;
      if (kind.kept.size() >= kLeastOfAKind && kind.kept.size() * size() >= kind.all * sample) continue;
      kind.kept.push_back(relay);
      kept_.push_back(relay);
    }
    std::ranges::sort(kept_);
    for (const std::uint32_t relay : kept_) {
      rows_[relay] = survey_.subjects.size();
      survey_.subjects.push_back(epoch_.subjects[relay]);
      survey_.verdict.relays.push_back(epoch_.verdict.relays[relay]);
      survey_.verdict.findings.push_back(epoch_.verdict.findings[relay]);
      survey_.points.push_back(points_[relay]);
      survey_.lines.push_back(lines_[relay]);
    }
  }

  void keep_pairs() {
    std::vector<Pair> pairs;
    std::vector<std::uint32_t> entries;  // Of the epoch, in step with those.
    std::vector<std::size_t> room(kept_.size(), kMostPartners - Survey::kMostNewcomers);
    for (const bool is_whole : {true, false}) {
      for (const std::uint32_t relay : kept_) {
        for (std::uint32_t entry = schedule_.first[relay]; entry < schedule_.first[relay + 1]; ++entry) {
          const std::uint32_t partner = schedule_.partners[entry].value;
          if (is_whole != (rows_[partner] != Draw::kNobody) || (is_whole && partner < relay)) continue;
          const std::uint32_t other = is_whole ? rows_[partner] : stand_in(partner, relay);
          if (other == Draw::kNobody || room[rows_[relay]] == 0 || room[other] == 0) continue;
          --room[rows_[relay]];
          --room[other];
          pairs.push_back({rows_[relay], other});
          entries.push_back(entry);
        }
      }
    }
    std::ranges::reverse(pairs);  // The later of two like pairs counts, and that is to be a whole one.
    std::ranges::reverse(entries);

    const Schedule& schedule = survey_.draw.schedule = schedule_of(kept_.size(), pairs);
    survey_.measurements.resize(schedule.partners.size());
    for (std::size_t index = 0; const auto [a, b] : pairs) {
      survey_.measurements[entry_of(schedule, {a}, {b}).value()] = epoch_.measurements[entries[index]];
      survey_.measurements[entry_of(schedule, {b}, {a}).value()] = heard_[entries[index++]];
    }
    for (const auto list : {&Draw::strangers, &Draw::jurors}) {
      std::vector<bool> is_listed(heard_.size());
      for (const auto [a, b] : epoch_.draw.*list) {
        if (rows_[a] != Draw::kNobody) is_listed[entry_of(schedule_, {a}, {b}).value()] = true;
        if (rows_[b] != Draw::kNobody) is_listed[entry_of(schedule_, {b}, {a}).value()] = true;
      }
      for (std::size_t index = 0; index < pairs.size(); ++index) {
        if (is_listed[entries[index]]) (survey_.draw.*list).push_back(pairs[index]);
      }
    }
    survey_.draw.jury_pool = epoch_.draw.jury_pool * kept_.size() / size();
  }

  // A stand-in has no part in the past of the pairs that it takes over.
  void keep_panels() {
    if (epoch_.draw.panels.empty()) return;
    for (const std::uint32_t relay : kept_) {
      for (std::uint32_t& witness : survey_.draw.panels.emplace_back(epoch_.draw.panels[relay])) {
        if (witness != Draw::kNobody) witness = rows_[witness];
      }
    }
  }

 private:
  // The witnesses of one square of the map, or its other relays.
  struct Kind {
    std::size_t all = 0;
    std::vector<std::uint32_t> kept;
  };

  std::size_t size() const { return epoch_.subjects.size(); }

  // An outage that has only just begun is likely to be over before anybody joins, so it is left out.
  bool has_just_gone(std::uint32_t relay) const {
    return epoch_.verdict.findings[relay].reason == Reason::kOffline && epoch_.subjects[relay].standing.verified_since;
  }

  // Its least time over the fastest curve. Long routes beat that curve too often to count.
  Microseconds line_of(std::uint32_t relay) const {
    const std::int64_t reach = chord_squared(kLinesGaugedWithin);
    std::optional<Microseconds> least;
    for (std::uint32_t entry = schedule_.first[relay]; entry < schedule_.first[relay + 1]; ++entry) {
      const Point& there = points_[schedule_.partners[entry].value];
      if (chord_squared(points_[relay], there) > reach) continue;
      if (const auto time = slower_answer(epoch_.measurements[entry], heard_[entry])) {
        const Microseconds fastest = epoch_.parameters.model.at(distance(points_[relay], there)).fastest;
        least = std::min(least.value_or(Microseconds::max()), *time - fastest);
      }
    }
    return std::max(least.value_or(Microseconds{}), Microseconds{});
  }

  // Its row, if the pair is kept. Either end could hand a pair on, so they share the chance by how likely each is kept.
  std::uint32_t stand_in(std::uint32_t absent, std::uint32_t partner) {
    if (has_just_gone(absent)) return Draw::kNobody;
    const Kind& kind = *kind_of_[absent];
    const std::size_t odds = kind_of_[partner]->kept.size() * kind.all;
    if (random_.below(odds + kind.kept.size() * kind_of_[partner]->all) >= odds) return Draw::kNobody;
    const auto conduct_of = [&](std::uint32_t relay) {
      return std::pair(epoch_.verdict.findings[relay].reason,
                       std::ranges::any_of(schedule_.part_of(epoch_.measurements, {relay}), &RoundTrip::asked));
    };
    std::pair likest(Microseconds::max(), Draw::kNobody);
    for (int tries = 0; tries < kStandInsTried; ++tries) {
      const std::uint32_t relay = kind.kept[random_.below(kind.kept.size())];
      if (relay == partner || conduct_of(relay) != conduct_of(absent)) continue;
      const Microseconds apart = kUnlikenessAKm * distance(points_[relay], points_[absent]).value;
      likest = std::min(likest, {apart + abs(lines_[relay] - lines_[absent]), rows_[relay]});
    }
    return likest.second;
  }

  const JudgedEpoch& epoch_;
  const Schedule& schedule_;
  Survey& survey_;
  Random random_{Digest{}, "survey"};
  Measurements heard_;
  std::map<std::tuple<int, int, bool>, Kind> kinds_;
  std::vector<std::uint32_t> kept_;
  std::vector<std::uint32_t> rows_;  // In the survey. By relay of the epoch, as are the rest.
  std::vector<Kind*> kind_of_;
  std::vector<Point> points_;
  std::vector<Microseconds> lines_;
};

}  // namespace

std::optional<Microseconds> slower_answer(RoundTrip one, RoundTrip other) {
  std::optional<Microseconds> slower;
  for (const RoundTrip trip : {one, other}) {
    if (trip.answered()) slower = std::max(slower.value_or(Microseconds{}), trip.unmarked().time());
  }
  return slower;
}

Survey::Survey(const JudgedEpoch& epoch, std::size_t sample)
    : rules(epoch.rules),
      parameters(epoch.parameters),
      verdict{.network = epoch.verdict.network,
              .epoch = epoch.verdict.epoch,
              .complete = true,
              .closed_at = epoch.verdict.closed_at} {
  Surveyor surveyor(epoch, *this);
  surveyor.keep_relays(sample);
  surveyor.keep_pairs();
  surveyor.keep_panels();
}

}  // namespace driftway
