#include "log/list.h"

#include "log/tight_set.h"

namespace driftway {
namespace {

// Each stands where a list of the old form has a count, and is no count in its shortest form.
constexpr std::uint16_t kWithShortTags = 0x0080;
constexpr std::uint16_t kWithLongTags = 0x0081;
constexpr std::uint16_t kTight = 0x0082;

// The slots of each plain tag, and then those of all other names.
using SlotsByTag = std::array<TightSet, ChangeName::kPlainTags + 1>;

// Slots are written as steps from the last, or the longest lists would not fit a message.
void write_names(Writer& writer, const List& list) {
  writer.count(list.changes.size());
  for (std::uint32_t last = 0; const ChangeName& name : list.changes) {
    if (list.has_short_tags) {
      writer.put_all(name.slot, name.tag);
    } else {
      writer.count(name.slot - std::exchange(last, name.slot));
      writer.put_all(name.tag, name.rest_of_tag);
    }
  }
}

void read_names(Reader& reader, List& list) {
  ChangeName name;
  for (const std::uint64_t count = reader.count(); list.changes.size() < count; list.changes.push_back(name)) {
    if (list.has_short_tags) {
      reader.get_all(name.slot, name.tag);
    } else {
      const std::uint64_t step = reader.count();
      require(step <= UINT32_MAX - name.slot, "the list's changes are not in ascending slots");
      name.slot += static_cast<std::uint32_t>(step);
      reader.get_all(name.tag, name.rest_of_tag);
    }
  }
}

// The tags come last and side by side, where lists have long stretches in common.
void write_tight(Writer& writer, const List& list) {
  SlotsByTag slots;
  for (const ChangeName& name : list.changes) (name.is_plain() ? slots.at(name.tag) : slots.back()).set.add(name.slot);
  writer.put_all(list.time, kTight, TightSet{list.listed}, TightSet{list.reports}, TightSet{list.nonces},
                 list.directory_size, list.previous_was_late, slots);
  for (const ChangeName& name : list.changes) {
    if (!name.is_plain()) writer.put_all(name.tag, name.rest_of_tag);
  }
}

void read_tight(Reader& reader, List& list) {
  list.is_tight = true;
  for (Bitmap* set : {&list.listed, &list.reports, &list.nonces}) *set = reader.get<TightSet>().set;
  reader.get_all(list.directory_size, list.previous_was_late);
  const auto slots = reader.get<SlotsByTag>();
  Bitmap named;
  for (const auto& [some] : slots) {
    require((named & some).empty(), "the list names a slot twice");
    named |= some;
  }
  reader.charge(named.count() * sizeof(ChangeName));
  list.changes.reserve(named.count());
  for (const std::uint32_t slot : named.members()) {
    ChangeName& name = list.changes.emplace_back(slot);
    if (slots.back().set.has(slot)) {
      reader.get_all(name.tag, name.rest_of_tag);
      require(!name.is_plain(), "a plain tag is spelled out");
    } else {
      while (!slots.at(name.tag).set.has(slot)) ++name.tag;
    }
  }
}

}  // namespace

Bitmap List::changed_slots() const {
  Bitmap slots;
  for (const ChangeName& name : changes) slots.add(name.slot);
  return slots;
}

Bitmap List::listed_in(ByteView checked_list) {
  Reader reader(checked_list);
  reader.get<WallTime>();
  return reader.get<std::uint16_t>() == kTight ? reader.get<TightSet>().set : Reader(checked_list).get<List>().listed;
}

void List::write(Writer& writer) const {
  if (listings) return writer.put_all(time, reports, *listings, listed, directory_size, previous_was_late, nonces);
  if (is_tight) return write_tight(writer, *this);
  writer.put_all(time, has_short_tags ? kWithShortTags : kWithLongTags);
  for (const Bitmap* set : {&reports, &listed, &nonces}) set->write_shortest(writer);
  write_names(writer, *this);
  writer.put_all(directory_size, previous_was_late);
}

List List::read(Reader& reader) {
  List list{reader.get<WallTime>()};
  const auto form = Reader(reader).get<std::uint16_t>();
  if (form != kWithShortTags && form != kWithLongTags && form != kTight) {
    reader.get_all(list.reports, list.listings.emplace(), list.listed, list.directory_size, list.previous_was_late,
                   list.nonces);
    return list;
  }
  reader.raw(sizeof(form));
  if (form == kTight) {
    read_tight(reader, list);
    return list;
  }
  list.has_short_tags = form == kWithShortTags;
  for (Bitmap* set : {&list.reports, &list.listed, &list.nonces}) *set = Bitmap::read_shortest(reader);
  read_names(reader, list);
  reader.get_all(list.directory_size, list.previous_was_late);
  return list;
}

}  // namespace driftway
