#include "directory/majority.h"

#include <algorithm>

namespace driftway {
namespace {

std::optional<Listing> agreed_listing(std::span<const Listing> rows, std::ptrdiff_t needed) {
  std::optional<Listing> agreed;
  for (const Listing& row : rows) {
    const auto count_family = [&](auto family) {
      const auto is_alike = [&](const Listing& other) {
        return other.key == row.key && other.addresses.*family == row.addresses.*family;
      };
      if (!(row.addresses.*family) || std::ranges::count_if(rows, is_alike) < needed) return;
      if (!agreed) agreed = Listing{.key = row.key};
      agreed->addresses.*family = row.addresses.*family;
    };
    count_family(&Addresses::ipv4);
    count_family(&Addresses::ipv6);
  }
  return agreed;
}

}  // namespace

Directory listed_by_most(std::span<const std::shared_ptr<const Directory>> copies) {
  const std::size_t needed = majority_of(copies.size());
  std::vector<const Directory*> held;
  for (const auto& copy : copies) {
    if (copy) held.push_back(copy.get());
  }
  Directory agreed;
  if (held.size() < needed) return agreed;

  std::ranges::sort(held, std::greater{}, &Directory::network_size);
  agreed.network_size = held[needed - 1]->network_size;

  // A relay that none of these lists has too few left. They are the shortest, so no minority chooses the work.
  std::ranges::sort(held, std::greater{}, [](const Directory* each) { return each->by_id.size(); });
  std::vector<Listing> rows;
  for (const Directory* first : std::span(held).subspan(needed - 1)) {
    for (const auto& [id, unused] : first->by_id) {
      if (agreed.by_id.contains(id)) continue;
      rows.clear();
      for (const Directory* each : held) {
        if (const auto found = each->by_id.find(id); found != each->by_id.end()) rows.push_back(found->second);
      }
      if (const auto listing = agreed_listing(rows, static_cast<std::ptrdiff_t>(needed)))
        agreed.by_id.emplace(id, *listing);
    }
  }
  return agreed;
}

}  // namespace driftway
