#include "log/list.h"

#include "log/past.h"

namespace driftway {
namespace {

// It stands where a list of the old form has a count, and is no count in its shortest form.
constexpr std::uint16_t kNewList = 0x0080;

}  // namespace

void List::write(Writer& writer) const {
  if (listings) return write_old_list(writer, *this);
  writer.put_all(time, kNewList);
  for (const Bitmap* set : {&reports, &listed, &nonces}) set->write_shortest(writer);
  writer.put_all(changes, directory_size, previous_was_late);
}

List List::read(Reader& reader) {
  List list{reader.get<WallTime>()};
  if (Reader(reader).get<std::uint16_t>() != kNewList) return read_old_list(reader, list.time);
  reader.raw(sizeof(kNewList));
  for (Bitmap* set : {&list.reports, &list.listed, &list.nonces}) *set = Bitmap::read_shortest(reader);
  reader.get_all(list.changes, list.directory_size, list.previous_was_late);
  return list;
}

}  // namespace driftway
