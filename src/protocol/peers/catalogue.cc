#include "protocol/peers/catalogue.h"

namespace driftway {
namespace {

constexpr std::size_t kNamesInAMessage = 50'000;
constexpr std::size_t kQuotasInACatalogue = 8;

std::size_t most_names(const Context& context) {
  const ChangeQuota quota = ChangeQuota::of(context);
  return std::min(kNamesInAMessage, kQuotasInACatalogue * (quota.of_relays + quota.of_joins));
}

// If there are too many, those with all of their row's addresses are kept.
std::vector<ChangeName> names_backed_by(const Directory& directory, const Context& context) {
  const Roster& roster = context.state.roster;
  std::vector<Entry> rows;
  for (auto relay = roster.begin(); const auto& [id, row] : directory.by_id) {
    while (relay != roster.end() && relay->id() < id) ++relay;
    if (relay != roster.end() && relay->id() == id &&
        row == Listing{relay->entry.key, relay->entry.description.addresses})
      continue;
    if (rows.size() == most_names(context)) break;
    rows.push_back({.description = {.id = id, .addresses = row.addresses}, .key = row.key});
  }
  std::vector<ChangeName> names;
  const auto add = [&](Entry entry) {
    if (names.size() == most_names(context)) return;
    const ChangeName name = name_of(context, Change{Enrolment{std::move(entry)}});
    if (!name.is_plain()) names.push_back(name);
  };
  std::ranges::for_each(rows, add);
  for (const Entry& row : rows) {
    for (const Families family : {kIpv4, kIpv6}) {
      if (row.description.addresses.families() != (kIpv4 | kIpv6)) break;
      Entry part = row;
      part.description.addresses = row.description.addresses.only(family);
      add(std::move(part));
    }
  }
  std::ranges::sort(names);
  return names;
}

}  // namespace

Catalogue::Catalogue(const Context& context, const Directory& directory)
    : Catalogue(context, names_backed_by(directory, context)) {}

Catalogue::Catalogue(const Context& context, std::vector<ChangeName> names)
    : names_(std::move(names)), hash_(hash_of("catalogue", names_)) {
  require(names_.size() <= most_names(context), "the catalogue is too long");
}

PackedLists Catalogue::packed(List list) const {
  PackedLists packed{.catalogue = hash_};
  auto place = names_.begin();
  std::erase_if(list.changes, [&](const ChangeName& name) {
    while (place != names_.end() && *place < name) ++place;
    if (place == names_.end() || *place != name) return false;
    packed.places.set.add(place - names_.begin());
    return true;
  });
  packed.rest = encode(list);
  return packed;
}

List Catalogue::unpacked(const PackedLists& packed) const {
  require(packed.places.set.bound() <= names_.size(), "the catalogue has no such place");
  std::vector<ChangeName> found;
  for (const std::uint32_t place : packed.places.set.members()) found.push_back(names_[place]);
  require(std::ranges::is_sorted(found), "the catalogue is not ascending");
  auto list = decode<List>(packed.rest);
  const std::vector<ChangeName> others = std::exchange(list.changes, {});
  std::ranges::merge(others, found, std::back_inserter(list.changes));
  return list;
}

std::size_t tags_in(const List& list) {
  return list.changes.size() - std::ranges::count_if(list.changes, &ChangeName::is_plain);
}

}  // namespace driftway
