#include "log/due_changes.h"

#include "roster/directory.h"

namespace driftway {
namespace {

// Each change is a row in every client's update, so they are not left unbounded.
constexpr std::size_t kRelaysForAChange = 32;
constexpr std::size_t kRelaysForAJoin = 16;

std::uint32_t first_drawn_slot(const Context& context) {
  return context.has_old_form() ? 0 : context.state.roster.size();
}

// A relay of the roster can ask for these in every epoch, with no maintainer's help: 0 for whatever needs no listing,
// or the one family of its two addresses that it keeps. With the slot, that says as much as a hash would.
std::optional<std::uint64_t> plain_tag_of(const Change& change, const Roster& roster) {
  const auto* enrolment = std::get_if<Enrolment>(&change.request);
  if (enrolment == nullptr) return 0;
  const std::optional<RelayIndex> relay = find_relay(roster, change.id());
  if (!relay || roster[relay->value].entry.key != enrolment->entry.key) return std::nullopt;
  const Addresses& held = roster[relay->value].entry.description.addresses;
  const Addresses& asked = enrolment->entry.description.addresses;
  if (asked == held) return 0;
  static_assert(kIpv4 < ChangeName::kPlainTags && kIpv6 < ChangeName::kPlainTags);
  return asked.families() != 0 && is_part_of(asked, held) ? std::optional(asked.families()) : std::nullopt;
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
  ChangeName name{change_slot(context, change.id())};
  if (const auto plain = has_tight_lists(context) ? plain_tag_of(change, context.state.roster) : std::nullopt) {
    return {name.slot, *plain};
  }
  const Digest tag = hash_of("change-tag", context.state.beacon, listing_needed(change, context.state.roster));
  Reader(tag.bytes).get_all(name.tag, name.rest_of_tag);
  if (context.has_short_tags()) name.rest_of_tag = 0;
  return name;
}

ChangeQuota ChangeQuota::of(std::uint32_t most_changes, std::size_t relays) {
  return {.of_relays = std::max<std::size_t>(most_changes, relays / kRelaysForAChange),
          .of_joins = std::min(std::max<std::size_t>(most_changes, relays / kRelaysForAJoin), kMostRelays - relays)};
}

}  // namespace driftway
