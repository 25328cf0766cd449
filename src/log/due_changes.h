// How lists decide a block's roster changes. A change is *due* if f + 1 lists name it, and a block holds exactly those.
//
// A name is a slot and a tag. A relay of the roster has its place as its slot, and joins come after those. The tag
// covers what the directory must vouch for, so a sender cannot split the lists by signing several versions.
#pragma once

#include "log/context.h"
#include "log/list.h"

namespace driftway {

// Not as many as there may be relays, since every link keeps sets of these slots in a network of any size. Ids that
// meet in one slot wait for another epoch's beacon to part them. Versions 1 and 2 of the rules put every change here.
inline constexpr std::uint32_t kChangeSlots = 1 << 15;
static_assert(kMostRelays + kChangeSlots <= Bitmap::kCapacity);

// Whether lists may be tight, and names plain.
inline bool has_tight_lists(const Context& context) { return context.state.rules >= RuleVersion{6}; }

std::uint32_t change_slots(const Context& context);
std::uint32_t change_slot(const Context& context, std::string_view id);
ChangeName name_of(const Context& context, const Change& change);

// The most that one list names. Joins have a share of their own, so that no relay of the roster waits behind them.
struct ChangeQuota {
  std::size_t of_relays = 0;
  std::size_t of_joins = 0;

  static ChangeQuota of(std::uint32_t most_changes, std::size_t relays);
  static ChangeQuota of(const Context& context) {
    return of(context.genesis().most_changes, context.state.roster.size());
  }
};

}  // namespace driftway
