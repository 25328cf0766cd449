#include "log/list.h"

namespace driftway {
namespace {

// Each stands where a list of the old form has a count, and is no count in its shortest form.
constexpr std::uint16_t kWithShortTags = 0x0080;
constexpr std::uint16_t kWithLongTags = 0x0081;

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

}  // namespace

void List::write(Writer& writer) const {
  if (listings) return writer.put_all(time, reports, *listings, listed, directory_size, previous_was_late, nonces);
  writer.put_all(time, has_short_tags ? kWithShortTags : kWithLongTags);
  for (const Bitmap* set : {&reports, &listed, &nonces}) set->write_shortest(writer);
  write_names(writer, *this);
  writer.put_all(directory_size, previous_was_late);
}

List List::read(Reader& reader) {
  List list{reader.get<WallTime>()};
  const auto form = Reader(reader).get<std::uint16_t>();
  if (form != kWithShortTags && form != kWithLongTags) {
    reader.get_all(list.reports, list.listings.emplace(), list.listed, list.directory_size, list.previous_was_late,
                   list.nonces);
    return list;
  }
  reader.raw(sizeof(form));
  list.has_short_tags = form == kWithShortTags;
  for (Bitmap* set : {&list.reports, &list.listed, &list.nonces}) *set = Bitmap::read_shortest(reader);
  read_names(reader, list);
  reader.get_all(list.directory_size, list.previous_was_late);
  return list;
}

}  // namespace driftway
