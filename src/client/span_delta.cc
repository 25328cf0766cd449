#include "client/span_delta.h"

#include "client/context_coder.h"
#include "client/delta_parts.h"
#include "roster/entry.h"

namespace driftway::client {
namespace {

constexpr int kCellTenths = 20;  // Claims within a cell of this side have much the same findings.
constexpr std::size_t kMostCodedBits = 256 * kMostRelays;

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

std::vector<std::string> read_texts(Reader& reader, std::size_t longest, std::size_t most) {
  const std::uint64_t count = reader.count();
  require(count <= most, "the delta names a row that does not exist");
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

// The functions below write or read, as their coder does.

// Each byte is in the context of the one, two and four before it.
Bytes code_bytes(ContextCoder& coder, Bytes bytes, CodingContext kind) {
  const std::uint32_t size = coder.number(bytes.size(), std::array{kind});
  require(size <= kLargestValueBytes, "a new value is too large, or not new");
  bytes.resize(size);
  for (std::uint32_t before = 0; std::uint8_t& byte : bytes) {
    const CodingContext one = narrowed(kind, before & UINT8_MAX);
    const CodingContext two = narrowed(one, before & UINT16_MAX);
    byte = coder.number(byte, std::array{one, two, narrowed(two, before)});
    before = before << 8 | byte;
  }
  return bytes;
}

template <typename Value>
void code_value(ContextCoder& coder, Value& value, Dictionary<Value>& dictionary, CodingContext kind,
                CodingContexts contexts) {
  value = dictionary.take(coder.number(dictionary.number_of(value), contexts),
                          [&] { return decode<Value>(code_bytes(coder, encode(value), ~kind)); });
}

void code_claims_and_ports(ContextCoder& coder, std::vector<Audited>& relays, const std::vector<RowChanges>& changes) {
  constexpr CodingContext kClaim = narrowed(0, 'c');
  constexpr CodingContext kPort = narrowed(0, 'p');
  Dictionary<Claim> claims;
  for (std::size_t row = 0; row < relays.size(); ++row) {
    if ((changes[row] & kOtherRelay) == 0) continue;
    code_value(coder, relays[row].claim, claims, kClaim, std::array{kClaim});
    relays[row].mirror_port = coder.number(relays[row].mirror_port, std::array{kPort});
  }
}

// A row in which some field changes.
struct ChangedRow {
  std::size_t row = 0;
  CodingContext country = 0;
  CodingContext cell = 0;
  CodingContext gist = 0;  // Those of its fields so far that say most about the others.

  std::array<CodingContext, 3> contexts(CodingContext kind) const {
    const CodingContext anywhere = narrowed(kind, gist);
    return {anywhere, narrowed(anywhere, country), narrowed(anywhere, cell)};
  }
};

std::vector<ChangedRow> code_changed_rows(ContextCoder& coder, const std::vector<Audited>& relays,
                                          const std::vector<RowChanges>& changes) {
  std::vector<ChangedRow> changed;
  for (std::size_t row = 0; row < changes.size(); ++row) {
    const auto& [country, position] = relays[row].claim;
    ChangedRow each{row, narrowed(narrowed(0, country.code[0] & UINT8_MAX), country.code[1] & UINT8_MAX)};
    each.cell = narrowed(narrowed(each.country, position.latitude_tenths / kCellTenths),
                         position.longitude_tenths / kCellTenths);
    if ((changes[row] & kOtherRelay) != 0 || coder.bit(changes[row] != 0, each.contexts(narrowed(0, 'r'))))
      changed.push_back(each);
  }
  return changed;
}

// A column at a time: first where it changes, and then its values. A reader's `changes` have only kOtherRelay at first.
void code_findings(ContextCoder& coder, Verdict& table, std::vector<RowChanges>& changes) {
  std::vector<ChangedRow> changed = code_changed_rows(coder, table.relays, changes);
  RowChanges coded = kOtherRelay;
  const auto code_column = [&]<typename Value>(Value Finding::* field, unsigned bit, bool is_gist) {
    const CodingContext kind = narrowed(0, bit);
    for (const ChangedRow& each : changed) {
      RowChanges& own = changes[each.row];
      if (coder.bit((own & bit) != 0, each.contexts(narrowed(kind, own & coded)))) own |= bit;
    }
    coded |= bit;
    Dictionary<Value> dictionary;
    // Lists are long, so those that the reader has are not spelt out again.
    for (std::size_t row = 0; std::ranges::range<Value> && row < changes.size(); ++row) {
      if ((changes[row] & bit) == 0) dictionary.add(table.findings[row].*field);
    }
    for (ChangedRow& each : changed) {
      Value& value = table.findings[each.row].*field;
      if ((changes[each.row] & bit) != 0) code_value(coder, value, dictionary, kind, each.contexts(kind));
      if constexpr (std::is_scalar_v<Value>)
        each.gist = narrowed(each.gist, is_gist ? static_cast<std::uint64_t>(value) : 0);
    }
  };
  const RowChanges gist =
      changes_between_encoded({}, {.status = Status::kVerified, .reason = Reason::kSupported, .within_km = 1});
  for (const bool is_gist : {true, false}) {
    for_each_column([&](auto field, unsigned bit) {
      if (((gist & bit) != 0) == is_gist) code_column(field, bit, is_gist);
    });
  }
}

std::vector<Audited> read_added(Reader& reader, std::size_t most) {
  std::vector<Audited> added;
  for (std::string& id : read_texts(reader, kLongestId, most)) added.push_back({std::move(id)});
  for (auto relay = added.begin(); const Families families : reader.raw(added.size())) {
    if ((families & kIpv4) != 0) relay->addresses.ipv4 = reader.get<Ipv4>();
    if ((families & kIpv6) != 0) relay->addresses.ipv6 = reader.get<Ipv6>();
    ++relay;
  }
  return added;
}

}  // namespace

// The layout:
//   head       As in a plain delta.
//   stems      A reader drops each row whose id, with a zero byte after it, starts with one of these.
//   ids        The added rows. Each replaces any row with its id, and its finding starts as in a plain delta.
//   families   A byte for each added row: 1 if it has an IPv4 address, plus 2 if it has an IPv6 address.
//   addresses  Row by row, IPv4 first.
//   the rest   The arithmetic code (context_coder.h) of the added rows' claims and ports, and of each changed field.
Sections span_delta(Verdict table, std::vector<RowChanges> changes, std::span<const std::string_view> gone) {
  Sections sections{encode(head_of(table))};
  std::vector<std::string> stems;
  for (const std::string_view id : gone) {
    std::string stem = stem_of(id, table.relays);
    if (stems.empty() || stems.back() != stem) stems.push_back(std::move(stem));
  }
  write_texts(stems, sections);

  table.findings = encoded(std::move(table.findings));
  std::vector<std::string> ids;
  Writer families;
  Writer addresses;
  for (std::size_t row = 0; row < changes.size(); ++row) {
    if ((changes[row] & kOtherRelay) == 0) continue;
    changes[row] = kOtherRelay | changes_between_encoded({}, table.findings[row]);
    Audited& relay = table.relays[row];
    ids.push_back(std::move(relay.id));
    families.put(relay.addresses.families());
    if (relay.addresses.ipv4) addresses.put(*relay.addresses.ipv4);
    if (relay.addresses.ipv6) addresses.put(*relay.addresses.ipv6);
  }
  write_texts(ids, sections);
  ContextCoder coder;
  code_claims_and_ports(coder, table.relays, changes);
  code_findings(coder, table, changes);
  sections.insert(sections.end(), {families.take(), addresses.take(), coder.finish()});
  return sections;
}

Verdict apply_span_delta(Verdict base, ByteView delta, std::size_t most_rows) {
  Reader reader(delta);
  Verdict table = read_head(reader);
  const std::vector<std::string> stems = read_texts(reader, kLongestId + 1, most_rows);
  require(std::ranges::is_sorted(stems), "the delta has a malformed id");
  std::vector<RowChanges> changes;
  const auto append = [&](Audited& relay, Finding finding, RowChanges kind) {
    table.relays.push_back(std::move(relay));
    table.findings.push_back(as_encoded(std::move(finding)));
    changes.push_back(kind);
  };
  std::size_t old_row = 0;
  const auto keep_unless_gone = [&] {
    if (!has_stem(base.relays[old_row].id, stems)) append(base.relays[old_row], std::move(base.findings[old_row]), 0);
  };
  for (Audited& relay : read_added(reader, most_rows)) {
    for (; old_row < base.relays.size() && base.relays[old_row].id <= relay.id; ++old_row) {
      if (base.relays[old_row].id != relay.id) keep_unless_gone();
    }
    append(relay, {}, kOtherRelay);
  }
  for (; old_row < base.relays.size(); ++old_row) keep_unless_gone();
  require(table.relays.size() <= kMostRelays, "the delta names a row that does not exist");
  ContextCoder coder(reader, kMostCodedBits);
  code_claims_and_ports(coder, table.relays, changes);
  code_findings(coder, table, changes);
  reader.finish();
  table.findings = decoded(std::move(table.findings));
  return table;
}

}  // namespace driftway::client
