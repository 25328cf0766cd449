// The span delta as it was first built, with numbered columns that zstd compresses. It stood in place of
// src/client/table_delta.cc.
#include "client/table_delta.h"

#include <zstd.h>

#include <map>
#include <memory>

#include "base/bitmap.h"
#include "roster/entry.h"

namespace driftway::client {
namespace {

// Of the head, or of one field of a finding. Rows repeat a value for a byte each, so a mirror must not choose its size.
constexpr std::size_t kLargestValueBytes = 1024;
constexpr std::size_t kMostCountries = 6'400'000;  // In all rows. Only a verified relay has any.
constexpr int kQuickLevel = 6;
constexpr int kThoroughLevel = 16;  // It saves 6% of a small delta, and 1% of a whole table for seven times the work.
constexpr std::size_t kMostThoroughBytes = 512 << 10;
constexpr int kShortestMatch = 7;  // Shorter ones in ids are chance, and cost more than they save.

// Calls visit(field, bit) for each field that a table's findings have.
void for_each_column(auto visit) {
  unsigned place = 0;
  [&](auto... fields) { (visit(fields, 1U << place++), ...); }(&Finding::status, &Finding::reason, &Finding::countries,
                                                               &Finding::since, &Finding::margin, &Finding::within_km,
                                                               &Finding::basis);
}

// The distinct values of one column, numbered from 1: those that the reader has, in the order of their rows, and then
// those that are new.
template <typename Value>
class Dictionary {
 public:
  Dictionary() = default;

  // The reader lacks the rows whose `changes`, if there are any, have `bit`.
  Dictionary(const std::vector<Finding>& findings, Value Finding::* field, ByteView changes, unsigned bit) {
    for (std::size_t row = 0; row < findings.size(); ++row) {
      if (changes.empty() || (changes[row] & bit) == 0) add(findings[row].*field);
    }
  }

  // A new value is number 0, and is spelt out in `literals`.
  void write(const Value& value, Writer& numbers, Writer& literals) {
    const std::size_t number = add(value);
    numbers.count(number);
    if (number == 0) literals.put(value);
  }

  const Value& read(std::uint64_t number, Reader& literals) {
    if (number == 0) {
      const auto value = literals.get<Value>();
      require(encode(value).size() <= kLargestValueBytes && add(value) == 0, "a new value is too large, or not new");
      return *values_.back();
    }
    require(number <= values_.size(), "the delta names a value that it has not given");
    return *values_[number - 1];
  }

 private:
  std::size_t add(const Value& value) {
    const auto [entry, is_new] = numbers_.try_emplace(value, values_.size() + 1);
    if (!is_new) return entry->second;
    values_.push_back(&entry->first);
    return 0;
  }

  std::map<Value, std::size_t> numbers_;
  std::vector<const Value*> values_;
};

std::vector<Finding> encoded(std::vector<Finding> findings) {
  for (Finding& finding : findings) finding = as_encoded(std::move(finding));
  return findings;
}

Bytes head_of(const Verdict& table) {
  return encode(Verdict{table.format, table.network, table.epoch, table.complete, table.closed_at, table.enrolled,
                        table.directory_size, table.has_diagnostics});
}

Verdict read_head(Reader& reader) {
  const auto head = reader.get<Bytes>();
  require(head.size() <= kLargestValueBytes, "the delta's head is too large");
  auto table = decode<Verdict>(head);
  require(table.relays.empty(), "the delta names a row that does not exist");
  return table;
}

// Values are numbered by the `base`, if there is just one, and otherwise by the fields that do not change.
void write_columns(const std::vector<Finding>& findings, const Bytes& changes, const std::vector<Finding>* base,
                   Sections& sections) {
  sections.push_back(changes);
  for_each_column([&](auto field, unsigned bit) {
    Dictionary dictionary(base != nullptr ? *base : findings, field, base != nullptr ? ByteView{} : changes, bit);
    Writer numbers;
    Writer literals;
    for (std::size_t row = 0; row < findings.size(); ++row) {
      if ((changes[row] & bit) != 0) dictionary.write(findings[row].*field, numbers, literals);
    }
    sections.push_back(numbers.take());
    sections.push_back(literals.take());
  });
}

void read_columns(std::vector<Finding>& findings, const std::vector<Finding>* base, Reader& reader) {
  const ByteView changes = reader.raw(findings.size());
  std::size_t countries = 0;
  for_each_column([&](auto field, unsigned bit) {
    std::vector<std::pair<std::size_t, std::uint64_t>> numbers;
    for (std::size_t row = 0; row < findings.size(); ++row) {
      if ((changes[row] & bit) != 0) numbers.emplace_back(row, reader.count());
    }
    Dictionary dictionary(base != nullptr ? *base : findings, field, base != nullptr ? ByteView{} : changes, bit);
    for (const auto& [row, number] : numbers) {
      const auto& value = dictionary.read(number, reader);
      if constexpr (requires { value.size(); }) countries += value.size();
      require(countries <= kMostCountries, "the delta names too many countries");
      findings[row].*field = value;
    }
  });
  reader.finish();
  for (Finding& finding : findings) finding = as_decoded(std::move(finding));
}

std::size_t shared_start(std::string_view first, std::string_view second) {
  return std::ranges::mismatch(first, second).in1 - first.begin();
}

// Sorted texts, each without the start that it shares with the one before.
void write_texts(std::span<const std::string> texts, Sections& sections) {
  Bytes sizes;
  Bytes shared;
  Writer rests;
  for (std::string_view before; const std::string_view text : texts) {
    sizes.push_back(text.size());
    rests.raw(bytes_of(text.substr(shared.emplace_back(shared_start(std::exchange(before, text), text)))));
  }
  sections.insert(sections.end(), {encode(sizes), shared});
  sections.push_back(rests.take());
}

std::vector<std::string> read_texts(Reader& reader, std::size_t longest) {
  const std::uint64_t count = reader.count();
  require(count <= kMostRelays, "the delta names a row that does not exist");
  const ByteView sizes = reader.raw(count);
  const ByteView shared = reader.raw(count);
  std::vector<std::string> texts;
  for (std::string text; texts.size() < count; texts.push_back(text)) {
    const std::size_t size = sizes[texts.size()];
    require(size <= longest && shared[texts.size()] <= std::min(size, text.size()), "the delta has a malformed id");
    text.resize(shared[texts.size()]);
    text += text_of(reader.raw(size - text.size()));
  }
  return texts;
}

// The shortest start of `id` and a zero byte that no relay of the table shares. A base has no other id with that start,
// unless that one has gone too.
std::string stem_of(std::string_view id, const std::vector<Audited>& relays) {
  const auto next = std::ranges::lower_bound(relays, id, {}, &Audited::id);
  std::string stem(id);
  stem.resize(1 + std::max(next == relays.end() ? 0 : shared_start(id, next->id),
                           next == relays.begin() ? 0 : shared_start(id, std::prev(next)->id)));
  return stem;
}

bool has_stem(const std::string& id, const std::vector<std::string>& stems) {
  const std::string_view ended(id.c_str(), id.size() + 1);
  const auto after = std::ranges::upper_bound(stems, ended);
  return after != stems.begin() && ended.starts_with(*std::prev(after));
}

std::vector<Audited> read_added(Reader& reader) {
  std::vector<Audited> added;
  for (std::string& id : read_texts(reader, kLongestId)) added.push_back({std::move(id)});
  for (auto relay = added.begin(); const Families families : reader.raw(added.size())) {
    if ((families & kIpv4) != 0) relay->addresses.ipv4 = reader.get<Ipv4>();
    if ((families & kIpv6) != 0) relay->addresses.ipv6 = reader.get<Ipv6>();
    ++relay;
  }
  std::vector<std::uint64_t> claims(added.size());
  for (std::uint64_t& number : claims) number = reader.count();
  Dictionary<Claim> known_claims;
  for (std::size_t row = 0; row < added.size(); ++row) added[row].claim = known_claims.read(claims[row], reader);
  for (Audited& relay : added) reader.get_all(relay.mirror_port);
  return added;
}

RowChanges changes_between_encoded(const Finding& before, const Finding& after) {
  RowChanges changes = 0;
  for_each_column([&](auto field, unsigned bit) { changes |= before.*field == after.*field ? 0 : bit; });
  return changes;
}

}  // namespace

RowChanges changes_between(const Finding& before, const Finding& after) {
  if (before.basis != Basis::kProven && after.basis != Basis::kProven) return changes_between_encoded(before, after);
  return changes_between_encoded(as_encoded(before), as_encoded(after));
}

Sections delta_between(const Verdict& base, const Verdict& table) {
  const std::vector<Finding> old_findings = encoded(base.findings);
  const std::vector<Finding> findings = encoded(table.findings);
  Bitmap kept;
  Bitmap added;
  Writer new_relays;
  Bytes changes;
  std::uint32_t old_row = 0;
  for (std::uint32_t row = 0; row < table.relays.size(); ++row) {
    const Audited& relay = table.relays[row];
    while (old_row < base.relays.size() && base.relays[old_row].id < relay.id) ++old_row;
    if (old_row < base.relays.size() && base.relays[old_row] == relay) {
      kept.add(old_row);
      changes.push_back(changes_between_encoded(old_findings[old_row++], findings[row]));
    } else {
      added.add(row);
      new_relays.put(relay);
      changes.push_back(changes_between_encoded({}, findings[row]));
    }
  }
  Sections sections{encode(head_of(table), kept, added), new_relays.take()};
  write_columns(findings, changes, &old_findings, sections);
  return sections;
}

Verdict apply_delta(const Verdict& base, ByteView delta) {
  Reader reader(delta);
  Verdict table = read_head(reader);
  const auto kept = reader.get<Bitmap>();
  const auto added = reader.get<Bitmap>();
  const std::size_t rows = kept.count() + added.count();
  require(rows <= kMostRelays && kept.bound() <= base.relays.size() && added.bound() <= rows,
          "the delta names a row that does not exist");
  const std::vector<Finding> old_findings = encoded(base.findings);
  const std::vector<std::uint32_t> old_rows = kept.members();
  for (std::uint32_t row = 0, taken = 0; row < rows; ++row) {
    table.relays.push_back(added.has(row) ? reader.get<Audited>() : base.relays[old_rows[taken]]);
    table.findings.push_back(added.has(row) ? Finding{} : old_findings[old_rows[taken++]]);
    require(table.relays.back().id.size() <= kLongestId, "the delta has an id that is too long");
  }
  read_columns(table.findings, &old_findings, reader);
  return table;
}

Sections span_delta(Verdict table, std::vector<RowChanges> changes, std::span<const std::string_view> gone) {
  Sections sections{encode(head_of(table))};
  std::vector<std::string> stems;
  for (const std::string_view id : gone) {
    std::string stem = stem_of(id, table.relays);
    if (stems.empty() || stems.back() != stem) stems.push_back(std::move(stem));
  }
  write_texts(stems, sections);

  const std::vector<Finding> findings = encoded(std::move(table.findings));
  std::vector<std::string> ids;
  Writer families;
  Writer addresses;
  Writer claims;
  Writer new_claims;
  Writer ports;
  Dictionary<Claim> known_claims;
  for (std::size_t row = 0; row < changes.size(); ++row) {
    if ((changes[row] & kOtherRelay) == 0) continue;
    changes[row] = changes_between_encoded({}, findings[row]);
    Audited& relay = table.relays[row];
    ids.push_back(std::move(relay.id));
    families.put(relay.addresses.families());
    if (relay.addresses.ipv4) addresses.put(*relay.addresses.ipv4);
    if (relay.addresses.ipv6) addresses.put(*relay.addresses.ipv6);
    known_claims.write(relay.claim, claims, new_claims);
    ports.put(relay.mirror_port);
  }
  write_texts(ids, sections);
  for (Writer* column : {&families, &addresses, &claims, &new_claims, &ports}) sections.push_back(column->take());
  write_columns(findings, changes, nullptr, sections);
  return sections;
}

Verdict apply_span_delta(Verdict base, ByteView delta) {
  Reader reader(delta);
  Verdict table = read_head(reader);
  const std::vector<std::string> stems = read_texts(reader, kLongestId + 1);
  require(std::ranges::is_sorted(stems), "the delta has a malformed id");
  std::size_t old_row = 0;
  const auto keep_unless_gone = [&] {
    if (has_stem(base.relays[old_row].id, stems)) return;
    table.relays.push_back(std::move(base.relays[old_row]));
    table.findings.push_back(as_encoded(std::move(base.findings[old_row])));
  };
  for (Audited& relay : read_added(reader)) {
    for (; old_row < base.relays.size() && base.relays[old_row].id <= relay.id; ++old_row) {
      if (base.relays[old_row].id != relay.id) keep_unless_gone();
    }
    table.relays.push_back(std::move(relay));
    table.findings.emplace_back();
  }
  for (; old_row < base.relays.size(); ++old_row) keep_unless_gone();
  require(table.relays.size() <= kMostRelays, "the delta names a row that does not exist");
  read_columns(table.findings, nullptr, reader);
  return table;
}

Bytes bytes_with_hash(const Verdict& table, const Digest& signed_hash) {
  Bytes bytes = encode(table);
  require(verdict_hash(bytes) == signed_hash, "the verdict is not the one that the committee signed");
  return bytes;
}

// Each section gets a block, and so a code that suits it.
Bytes packed(const Sections& delta) {
  std::size_t size = 0;
  std::size_t bound = 0;
  for (const Bytes& section : delta) {
    size += section.size();
    bound += ZSTD_compressBound(section.size());
  }
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> zstd(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(zstd.get(), ZSTD_c_compressionLevel,
                         size <= kMostThoroughBytes ? kThoroughLevel : kQuickLevel);
  ZSTD_CCtx_setParameter(zstd.get(), ZSTD_c_minMatch, kShortestMatch);
  ZSTD_CCtx_setPledgedSrcSize(zstd.get(), size);
  Bytes frame(bound);
  ZSTD_outBuffer output{frame.data(), frame.size(), 0};
  for (const Bytes& section : delta) {
    ZSTD_inBuffer input{section.data(), section.size(), 0};
    const std::size_t left =
        ZSTD_compressStream2(zstd.get(), &output, &input, &section == &delta.back() ? ZSTD_e_end : ZSTD_e_flush);
    if (left != 0) throw Error("cannot compress the table: {}", ZSTD_getErrorName(left));
  }
  frame.resize(output.pos);
  return frame;
}

Bytes unpacked(ByteView frame) {
  const auto size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  require(size <= kLargestDeltaBytes, "the verdict is not a zstd frame of a plausible size");
  Bytes delta(size);
  require(ZSTD_decompress(delta.data(), size, frame.data(), frame.size()) == size, "the verdict does not decompress");
  return delta;
}

}  // namespace driftway::client
