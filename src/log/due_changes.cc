#include "log/due_changes.h"

namespace driftway {
namespace {

// Each change is a row in every client's update, so they are not left unbounded.
constexpr std::size_t kRelaysForAChange = 32;
constexpr std::size_t kRelaysForAJoin = 16;

std::uint32_t first_drawn_slot(const Context& context) {
  return context.has_old_form() ? 0 : context.state.roster.size();
}

}  // namespace

std::uint32_t change_slots(const Context& context) { return first_drawn_slot(context) + kChangeSlots; }

std::uint32_t change_slot(const Context& context, std::string_view id) {
  const std::optional<RelayIndex> relay = find_relay(context.state.roster, id);
  if (relay && !context.has_old_form()) return relay->value;
  return first_drawn_slot(context) +
         Random(hash_of("change-slot", context.state.beacon, id), "slot").below(kChangeSlots);
}

ChangeName name_of(const Context& context, const Change& change) {
  const Digest tag = hash_of("change-tag", context.state.beacon, listing_needed(change, context.state.roster));
  ChangeName name{change_slot(context, change.id())};
  Reader(tag.bytes).get_all(name.tag, name.rest_of_tag);
  if (context.has_short_tags()) name.rest_of_tag = 0;
  return name;
}

ChangeQuota ChangeQuota::of(std::uint32_t most_changes, std::size_t relays) {
  return {.of_relays = std::max<std::size_t>(most_changes, relays / kRelaysForAChange),
          .of_joins = std::min(std::max<std::size_t>(most_changes, relays / kRelaysForAJoin), kMostRelays - relays)};
}

}  // namespace driftway
