#include "log/list.h"

namespace driftway {
namespace {

// It stands where a list of the old form has a count, and is no count in its shortest form.
constexpr std::uint16_t kNewList = 0x0080;

}  // namespace

void List::write(Writer& writer) const {
  if (listings) return writer.put_all(time, reports, *listings, listed, directory_size, previous_was_late, nonces);
  writer.put_all(time, kNewList);
  for (const Bitmap* set : {&reports, &listed, &nonces}) set->write_shortest(writer);
  writer.put_all(changes, directory_size, previous_was_late);
}

List List::read(Reader& reader) {
  List list{reader.get<WallTime>()};
  if (Reader(reader).get<std::uint16_t>() != kNewList) {
    reader.get_all(list.reports, list.listings.emplace(), list.listed, list.directory_size, list.previous_was_late,
                   list.nonces);
    return list;
  }
  reader.raw(sizeof(kNewList));
  for (Bitmap* set : {&list.reports, &list.listed, &list.nonces}) *set = Bitmap::read_shortest(reader);
  reader.get_all(list.changes, list.directory_size, list.previous_was_late);
  return list;
}

}  // namespace driftway
