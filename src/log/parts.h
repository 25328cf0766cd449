// The five kinds of signed part that a block is made of. Each has a slot, and a block holds one part a slot.
#pragma once

#include "log/due_changes.h"
#include "log/report.h"

namespace driftway {

enum class Section : std::uint8_t { kReports, kDealings, kLists, kChanges, kNonces, kLast = kNonces };
inline constexpr std::array kSections{Section::kReports, Section::kDealings, Section::kLists, Section::kChanges,
                                      Section::kNonces};

// An array with one element for each section.
template <typename T>
struct BySection {
  std::array<T, kSections.size()> sections;

  T& operator[](Section section) { return sections[static_cast<std::size_t>(section)]; }
  const T& operator[](Section section) const { return sections[static_cast<std::size_t>(section)]; }
};

// The encoding of a Signed<Report>, Signed<Dealing>, Signed<List>, Signed<Change> or Signed<Ticket>, the last in the
// slots of tickets.h. Versions 1 and 2 of the rules have a Signed<Digest> for a ticket, in its relay's slot.
struct Part {
  std::uint32_t slot = 0;
  Bytes bytes;
};

std::size_t nonce_slots(const Context& context);

Digest part_hash(ByteView bytes);

// Throws Invalid unless `part` is well formed, in its own slot and signed by that slot's owner.
// A dealing's proof, which is slow to check, is left to dealing_is_valid.
void check_part(const Context& context, Section section, const Part& part);
// The same for each report outside the `trusted` slots, and from version 5 on in less time. It does not say which one
// is invalid.
void check_reports(const Context& context, const std::vector<Part>& all, const Bitmap& trusted);
bool dealing_is_valid(const Context& context, const Part& checked_dealing);

template <typename Body>
Body body_of(ByteView signed_bytes) {
  return decode<Signed<Body>>(signed_bytes).body;
}

// Throws Invalid unless the holder of `seat` signed it.
template <typename Body>
Body checked_from_seat(const Context& context, Purpose purpose, Seat seat, ByteView signed_bytes) {
  require(seat.value < context.keys.size(), "there is no such seat");
  auto message = decode<Signed<Body>>(signed_bytes);
  const ByteView body = signed_bytes.first(signed_bytes.size() - sizeof(Signature));
  require(verify(context.keys[seat.value], context.scope(purpose), body, message.signature),
          "the signature is not its seat's");
  return std::move(message.body);
}

}  // namespace driftway
