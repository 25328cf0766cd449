// Each relay keeps a panel of witnesses from widening rings around its claim, since only a near witness can expose a
// lie, and only a pair with a past can show a move. Strangers and jurors are drawn anew and evenly, so that no choice
// of claims, keys or conduct can stack them.
#include <algorithm>
#include <bitset>
#include <numeric>
#include <unordered_map>
#include <utility>

#include "base/random.h"
#include "frozen/rule3/constants.h"
#include "frozen/rule3/rule3.h"
#include "frozen/rule3/towns.h"

namespace driftway::rule3 {
namespace {

constexpr std::size_t kRings = kPanelPicks.size();
constexpr std::size_t kTriesPerRing = 6;

// The ring of each pick, from the nearest outward.
std::vector<std::size_t> rings_of(const std::array<std::size_t, kRings>& picks) {
  std::vector<std::size_t> rings;
  for (std::size_t ring = 0; ring < kRings; ++ring) rings.insert(rings.end(), picks[ring], ring);
  return rings;
}

// Towns, each with its odds.
class Urn {
 public:
  void add(std::uint32_t town, std::uint64_t odds) {
    sums_.push_back(total() + odds);
    towns_.push_back(town);
  }
  std::uint64_t total() const { return sums_.empty() ? 0 : sums_.back(); }
  std::uint64_t start_of(std::size_t entry) const { return entry == 0 ? 0 : sums_[entry - 1]; }
  std::uint32_t draw(Random& random) const { return at(random.below(total())); }
  std::uint32_t at(std::uint64_t drawn) const {
    return towns_[count_leading(sums_, [drawn](std::uint64_t sum) { return sum <= drawn; })];
  }

 private:
  std::vector<std::uint32_t> towns_;
  std::vector<std::uint64_t> sums_;
};

struct Surroundings {
  std::array<Urn, kRingEndsKm.size()> rings;
  std::vector<std::uint32_t> ringed;  // The towns in those, ascending.
  std::uint64_t beyond = 0;           // The witnesses of all other towns.
  Urn jury;                           // Empty unless the town is central: a whole jury's pool is near enough to tell.
};

class Drawing {
 public:
  Drawing(std::span<const Subject> subjects, const Digest& beacon)
      : subjects_(subjects),
        towns_(subjects),
        random_(beacon, "schedule 3"),
        taken_(subjects.size()),
        picks_(subjects.size()),
        picked_(subjects.size()) {
    survey();
    result_.panels.resize(subjects.size());
    std::array<std::vector<std::uint32_t>, 3>
        order;  // Witnesses, newcomers, and those who were offline or keep failing.
    for (const std::uint32_t relay : random_.permutation(subjects.size())) {
      const Standing& standing = subjects[relay].standing;
      order[standing.witness ? 0 : standing.absences == 0 && standing.misses < kProbation ? 1 : 2].push_back(relay);
    }
    for (const std::vector<std::uint32_t>& relays : order) {
      for (const std::uint32_t relay : relays) keep_panel(relay);
      pick_in_rounds(relays);
      most_picked_ = kMostPartners - kMostPicks;
    }
    for (const std::vector<std::uint32_t>& relays : order) pick_extras(relays);
    result_.schedule = schedule_of(subjects.size(), pairs_);
  }

  Draw take() { return std::move(result_); }

 private:
  static constexpr std::size_t kMostPicks = 60;

  // A witness among k within kNextKm has odds of k^(-3/4), so that a ring's picks spread over its towns.
  void survey() {
    witnesses_.resize(towns_.size());
    std::uint64_t all = 0;
    for (std::uint32_t relay = 0; relay < subjects_.size(); ++relay) {
      if (!subjects_[relay].standing.witness) continue;
      witnesses_[towns_.town_of[relay]].push_back(relay);
      everyone_.push_back(relay);
      const auto [holder, is_first] = by_tag_.try_emplace(subjects_[relay].standing.tag, relay);
      if (!is_first || holder->first == 0) holder->second = Draw::kNobody;
      ++all;
    }
    result_.jury_pool = static_cast<std::uint32_t>(all * kJuryPool / kWhole);

    std::array<std::int64_t, kRingEndsKm.size()> ends{};
    std::ranges::transform(kRingEndsKm, ends.begin(), [](std::int32_t km) { return chord_squared(Kilometres{km}); });
    std::vector<std::uint64_t> odds(towns_.size());
    for (std::uint32_t town = 0; town < towns_.size(); ++town) {
      world_.add(town, witnesses_[town].size());
      std::uint64_t crowd = 0;
      for (std::uint32_t other = 0; other < towns_.size(); ++other) {
        if (apart(town, other) < ends.front()) crowd += witnesses_[other].size();
      }
      if (crowd > 0)
        odds[town] = (std::uint64_t{witnesses_[town].size()} << 16) * square_root(square_root(crowd << 32)) / crowd;
    }
    const std::int64_t jury_reach = chord_squared(Kilometres{kReachKm});
    around_.resize(towns_.size());
    for (std::uint32_t town = 0; town < towns_.size(); ++town) {
      std::vector<std::pair<std::int64_t, std::uint32_t>> nearest;
      for (std::uint32_t other = 0; other < towns_.size(); ++other) {
        if (witnesses_[other].empty()) continue;
        const std::int64_t away = apart(town, other);
        const std::size_t ring = std::ranges::count_if(ends, [away](std::int64_t end) { return end <= away; });
        if (ring == ends.size()) {
          around_[town].beyond += witnesses_[other].size();
          continue;
        }
        around_[town].rings[ring].add(other, odds[other]);
        around_[town].ringed.push_back(other);
        if (away < jury_reach) nearest.emplace_back(away, other);
      }
      std::ranges::sort(nearest);
      Urn jury;
      for (const auto& [away, other] : nearest) {
        if (jury.total() < result_.jury_pool) jury.add(other, witnesses_[other].size());
      }
      if (jury.total() >= result_.jury_pool) around_[town].jury = std::move(jury);
    }
  }

  std::int64_t apart(std::uint32_t a, std::uint32_t b) const {
    return chord_squared(towns_.centres[a], towns_.centres[b]);
  }
  const Surroundings& around(std::uint32_t relay) const { return around_[towns_.town_of[relay]]; }
  bool is_central(std::uint32_t relay) const { return around(relay).jury.total() > 0; }

  std::uint32_t draw_from(std::uint32_t town) { return witnesses_[town][random_.below(witnesses_[town].size())]; }

  // From the whole world but the rings. An urn for each town would grow with the square of the towns.
  std::uint32_t draw_beyond(const Surroundings& own) {
    std::uint64_t drawn = random_.below(own.beyond);
    for (const std::uint32_t town : own.ringed) drawn += world_.start_of(town) <= drawn ? witnesses_[town].size() : 0;
    return draw_from(world_.at(drawn));
  }

  bool pair(std::uint32_t relay, std::uint32_t witness) {
    if (witness == relay || picks_[relay] >= kMostPicks || picked_[witness] >= most_picked_) return false;
    if ((subjects_[relay].families & subjects_[witness].families) == 0) return false;
    ++picks_[relay];
    ++picked_[witness];
    pairs_.push_back({relay, witness});
    return true;
  }

  // The beacon redraws a part of a verified relay's panel. A seat that was not verified keeps all of its past, so it
  // cannot shed that by waiting, and a relay that was offline cannot wait for a lucky draw. Anybody else gets new
  // witnesses, and is judged by the mean of its votes. A mover's slot stays vacant while its witness cannot time it.
  void keep_panel(std::uint32_t relay) {
    const Standing& standing = subjects_[relay].standing;
    const bool frozen = standing.moved || !standing.verified_since;
    for (std::size_t slot = 0; slot < kSlots; ++slot) {
      const auto holder = by_tag_.find(standing.panel[slot].tag());
      const bool kept =
          holder != by_tag_.end() && holder->second != Draw::kNobody && (frozen || random_.below(kRotation) != 0);
      const bool paired = kept && pair(relay, holder->second);
      result_.panels[relay][slot] = paired ? holder->second : Draw::kNobody;
      taken_[relay][slot] = paired || (kept && standing.moved);
    }
  }

  // A draw that fails is not repeated, so nothing makes any witness likelier than its even share. Strangers come in the
  // early rounds, and jurors in the last, when witnesses may have run out.
  void pick_evenly(std::uint32_t relay, std::size_t round) {
    if (round % 2 == 1 && std::cmp_less(round / 2, kStrangers[subjects_[relay].standing.witness]) &&
        !everyone_.empty()) {
      const std::uint32_t stranger = everyone_[random_.below(everyone_.size())];
      if (pair(relay, stranger)) result_.strangers.push_back(pairs_.back());
    }
    if (round + kJurors >= kSlots && is_central(relay) && pair(relay, draw_from(around(relay).jury.draw(random_))))
      result_.jurors.push_back(pairs_.back());
  }

  // What a thin ring cannot supply comes from the next.
  std::uint32_t pick(std::uint32_t relay, std::size_t first_ring) {
    const Surroundings& own = around(relay);
    for (std::size_t ring = first_ring; ring < kRings; ++ring) {
      const bool is_last = ring == own.rings.size();
      for (std::size_t tries = 0; tries < kTriesPerRing && (is_last ? own.beyond : own.rings[ring].total()) > 0;
           ++tries) {
        const std::uint32_t witness = is_last ? draw_beyond(own) : draw_from(own.rings[ring].draw(random_));
        if (std::ranges::count(result_.panels[relay], witness) == 0 && pair(relay, witness)) return witness;
      }
    }
    return Draw::kNobody;
  }

  // Everybody's first pick comes before anybody's second, so a popular witness serves its neighbours first. A jury
  // takes the place of the rings that it spans.
  void pick_in_rounds(std::span<const std::uint32_t> relays) {
    for (std::size_t slot = 0; const std::size_t ring : rings_of(kPanelPicks)) {
      const bool is_spanned = ring < kRingEndsKm.size() && kRingEndsKm[ring] > kNearKm;
      for (const std::uint32_t relay : relays) {
        std::uint32_t& witness = result_.panels[relay][slot];
        if (!taken_[relay][slot] && !(is_spanned && is_central(relay))) witness = pick(relay, ring);
        pick_evenly(relay, slot);
      }
      ++slot;
    }
  }

  // For those in doubt. Among a central town's founders there is little.
  void pick_extras(std::span<const std::uint32_t> relays) {
    for (const std::size_t ring : rings_of(kExtraPicks)) {
      for (const std::uint32_t relay : relays) {
        const Standing& standing = subjects_[relay].standing;
        const bool untried = standing.witness && standing.misses == 0;
        const bool in_doubt = standing.seated ? standing.misses > 0 : !(untried && is_central(relay));
        if (in_doubt && standing.misses < kMemory) pick(relay, ring);
      }
    }
  }

  std::span<const Subject> subjects_;
  Towns towns_;
  Random random_;
  Urn world_;                                          // Every town, by its witnesses.
  std::vector<std::vector<std::uint32_t>> witnesses_;  // By town.
  std::vector<std::uint32_t> everyone_;                // All witnesses.
  std::unordered_map<std::uint32_t, std::uint32_t> by_tag_;
  std::vector<Surroundings> around_;                                // By town.
  std::vector<std::bitset<kSlots>> taken_;                          // By relay: the slots that are not drawn anew.
  std::vector<std::size_t> picks_;                                  // By relay: how many it has picked.
  std::vector<std::size_t> picked_;                                 // By relay: how often others have picked it.
  std::size_t most_picked_ = (kMostPartners - kMostPicks) * 3 / 4;  // At first. The rest is for newcomers.
  std::vector<Pair> pairs_;
  Draw result_;
};

}  // namespace

Draw draw(std::span<const Subject> subjects, const Digest& beacon) { return Drawing(subjects, beacon).take(); }

}  // namespace driftway::rule3
