#pragma once

#include "base/bitmap.h"
#include "base/clock.h"
#include "base/hash.h"

namespace driftway {

// Stands for every version of a request that its sender can sign without the directory's help: see due_changes.h.
struct ChangeName {
  std::uint32_t slot = 0;
  std::uint64_t tag = 0;
  std::uint64_t rest_of_tag = 0;  // Zero under rules with short tags.

  // From version 6 on, a change that asks for nothing beyond the roster has one of so many small numbers as its tag.
  static constexpr std::uint64_t kPlainTags = 3;

  auto operator<=>(const ChangeName&) const = default;
  bool is_plain() const { return tag < kPlainTags && rest_of_tag == 0; }
};

// What a member held at the cutoff. Its slot, like a dealing's, is its seat.
struct List {
  WallTime time;
  Bitmap reports;                   // By relay.
  std::vector<ChangeName> changes;  // Ascending by slot.
  Bitmap listed;                    // The relays that are in the member's directory.
  std::uint32_t directory_size = 0;
  bool previous_was_late = false;
  Bitmap nonces;  // By slot.
  // Under versions 1 and 2 of the rules, and only then, in place of `changes`. Ascending: what waiting enrolments need,
  // and the member's directory has.
  std::optional<std::vector<Digest>> listings;
  bool has_short_tags = false;  // As the rules say.
  bool is_tight = false;        // From version 6 on: it is written in tight sets, and plain tags take no room.

  Bitmap changed_slots() const;
  static Bitmap listed_in(ByteView checked_list);  // Without reading more of it than that takes.

  void write(Writer& writer) const;
  static List read(Reader& reader);
};

}  // namespace driftway
