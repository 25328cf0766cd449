#include "study/drawn_part.h"

#include <algorithm>
#include <numeric>

#include "geo/sphere.h"

namespace driftway {
namespace {

constexpr std::size_t kUsualPartners = kMostPartners / 2;
constexpr std::size_t kMostWanted = 8;  // For each host.

class Thinning {
 public:
  Thinning(const Schedule& mesh, std::span<const Auditee> hosts)
      : mesh_(mesh), is_taken_(mesh.partners.size()), partners_(hosts.size()) {
    for (const Auditee& host : hosts) points_.push_back(point_at(host.claim.position));
  }

  // Returns whether the pair is now in.
  bool take(std::uint32_t host, std::uint32_t entry, std::size_t most = kMostPartners) {
    const std::uint32_t partner = mesh_.partners[entry].value;
    if (is_taken_[entry]) return true;
    if (std::max(partners_[host], partners_[partner]) >= most) return false;
    is_taken_[entry] = is_taken_[entry_of(mesh_, {partner}, {host}).value()] = true;
    ++partners_[host];
    ++partners_[partner];
    pairs.push_back({host, partner});
    return true;
  }

  // Returns the partner that it got.
  std::uint32_t take_like(std::uint32_t host, std::uint32_t drawn) {
    if (drawn == Draw::kNobody) return drawn;
    if (const auto entry = entry_of(mesh_, {host}, {drawn}); entry && take(host, *entry)) return drawn;
    std::optional<std::pair<std::int64_t, std::uint32_t>> nearest;
    for (std::uint32_t entry = mesh_.first[host]; entry < mesh_.first[host + 1]; ++entry) {
      const std::uint32_t partner = mesh_.partners[entry].value;
      if (is_taken_[entry] || partners_[partner] >= kMostPartners) continue;
      const std::pair other(chord_squared(points_[partner], points_[drawn]), entry);
      nearest = std::min(nearest.value_or(other), other);
    }
    return nearest && take(host, nearest->second) ? mesh_.partners[nearest->second].value : Draw::kNobody;
  }

  std::vector<Pair> pairs;

 private:
  const Schedule& mesh_;
  std::vector<bool> is_taken_;  // By entry of the mesh.
  std::vector<std::size_t> partners_;
  std::vector<Point> points_;
};

}  // namespace

std::optional<RelayIndex> JudgedPart::place_of(std::uint32_t row) const {
  const auto found = std::ranges::lower_bound(rows, row);
  if (found == rows.end() || *found != row) return std::nullopt;
  return RelayIndex{static_cast<std::uint32_t>(found - rows.begin())};
}

JudgedPart whole_of(std::vector<Auditee> hosts, Draw draw, Measurements times) {
  std::vector<std::uint32_t> rows(hosts.size());
  std::iota(rows.begin(), rows.end(), 0);
  return {std::move(rows), std::move(hosts), std::move(draw), std::move(times)};
}

JudgedPart drawn_part_of(std::span<const Auditee> hosts, const Schedule& mesh, const Measurements& times,
                         const std::function<Draw(std::span<const Auditee>)>& draw, std::span<const Pair> wanted) {
  JudgedPart part;
  const Measurements heard = incoming(mesh, times);
  std::vector<std::optional<RelayIndex>> places(hosts.size());
  for (std::uint32_t row = 0; row < hosts.size(); ++row) {
    if (std::ranges::none_of(mesh.part_of(heard, {row}), &RoundTrip::asked)) continue;
    places[row] = RelayIndex{static_cast<std::uint32_t>(part.rows.size())};
    part.rows.push_back(row);
    part.subjects.push_back(hosts[row]);
  }
  const auto size = static_cast<std::uint32_t>(part.rows.size());
  Schedule among{{0}};
  std::vector<RelayIndex> partners;
  for (const std::uint32_t row : part.rows) {
    for (const RelayIndex partner : mesh.partners_of({row})) {
      if (const std::optional<RelayIndex> place = places[partner.value]) partners.push_back(*place);
    }
    among.first.push_back(partners.size());
  }
  among.partners = SharedList(std::move(partners));

  Thinning thinning(among, part.subjects);
  std::vector<std::size_t> granted(hosts.size());
  for (const auto [witness, host] : wanted) {
    if (granted[host]++ < kMostWanted) thinning.take_like(places[host].value().value, places[witness].value().value);
  }
  Draw& drawn = part.draw = draw(part.subjects);
  for (std::size_t slot = 0; slot < std::tuple_size_v<Draw::Panel>; ++slot) {
    for (std::uint32_t host = 0; host < size; ++host)
      drawn.panels[host][slot] = thinning.take_like(host, drawn.panels[host][slot]);
  }
  for (auto& [host, stranger] : drawn.strangers) stranger = thinning.take_like(host, stranger);
  std::erase_if(drawn.strangers, [](Pair pair) { return pair.b == Draw::kNobody; });
  for (std::uint32_t host = 0; host < size; ++host) {
    for (std::uint32_t entry = among.first[host]; entry < among.first[host + 1]; ++entry)
      thinning.take(host, entry, kUsualPartners);
  }

  drawn.schedule = schedule_of(size, thinning.pairs);
  for (RelayIndex host; host.value < size; ++host.value) {
    for (const RelayIndex partner : drawn.schedule.partners_of(host))
      part.measurements.push_back(times[entry_of(mesh, {part.rows[host.value]}, {part.rows[partner.value]}).value()]);
  }
  return part;
}

}  // namespace driftway
