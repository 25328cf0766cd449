#include "client/table_delta.h"

#include <map>

#include "base/bitmap.h"
#include "roster/entry.h"

namespace driftway::client {
namespace {

// Of the head, or of one field of a finding. Rows repeat a value for a byte each, so a mirror must not choose its size.
constexpr std::size_t kLargestValueBytes = 1024;
constexpr std::size_t kMostCountries = 6'400'000;  // In all rows. Only a verified relay has any.

// Calls visit(field, bit) for each field that a table's findings have.
void for_each_column(auto visit) {
  unsigned place = 0;
  [&](auto... fields) { (visit(fields, 1U << place++), ...); }(&Finding::status, &Finding::reason, &Finding::countries,
                                                               &Finding::since, &Finding::margin, &Finding::within_km,
                                                               &Finding::basis);
}

// The distinct values of one column, numbered from 1: the base's in the order of its rows, then those that are new.
template <typename Value>
class Dictionary {
 public:
  Dictionary(const std::vector<Finding>& base, Value Finding::* field) {
    for (const Finding& finding : base) add(finding.*field);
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

std::vector<Finding> encoded_findings(const Verdict& table) {
  std::vector<Finding> findings(table.findings.size());
  std::ranges::transform(table.findings, findings.begin(), as_encoded);
  return findings;
}

Bytes head_of(Verdict table) {
  table.relays.clear();
  table.findings.clear();
  return encode(table);
}

}  // namespace

std::vector<Bytes> delta_between(const Verdict& base, const Verdict& table) {
  const std::vector<Finding> old_findings = encoded_findings(base);
  const std::vector<Finding> findings = encoded_findings(table);
  Bitmap kept;
  Bitmap added;
  Writer new_relays;
  std::vector<const Finding*> before;  // By row of the table.
  const Finding blank;
  std::uint32_t old_row = 0;
  for (std::uint32_t row = 0; row < table.relays.size(); ++row) {
    const Audited& relay = table.relays[row];
    while (old_row < base.relays.size() && base.relays[old_row].id < relay.id) ++old_row;
    if (old_row < base.relays.size() && base.relays[old_row] == relay) {
      kept.add(old_row);
      before.push_back(&old_findings[old_row++]);
    } else {
      added.add(row);
      new_relays.put(relay);
      before.push_back(&blank);
    }
  }

  Bytes changes(before.size());
  std::vector<Bytes> columns;
  for_each_column([&](auto field, unsigned bit) {
    Dictionary dictionary(old_findings, field);
    Writer numbers;
    Writer literals;
    for (std::size_t row = 0; row < before.size(); ++row) {
      if (findings[row].*field == before[row]->*field) continue;
      changes[row] |= bit;
      dictionary.write(findings[row].*field, numbers, literals);
    }
    columns.insert(columns.end(), {numbers.take(), literals.take()});
  });
  columns.insert(columns.begin(), {encode(head_of(table), kept, added), new_relays.take(), changes});
  return columns;
}

Verdict apply_delta(const Verdict& base, ByteView delta) {
  Reader reader(delta);
  const auto head = reader.get<Bytes>();
  require(head.size() <= kLargestValueBytes, "the delta's head is too large");
  auto table = decode<Verdict>(head);
  const auto kept = reader.get<Bitmap>();
  const auto added = reader.get<Bitmap>();
  const std::size_t rows = kept.count() + added.count();
  require(table.relays.empty() && rows <= kMostRelays && kept.bound() <= base.relays.size() && added.bound() <= rows,
          "the delta names a row that does not exist");
  const std::vector<Finding> old_findings = encoded_findings(base);
  const std::vector<std::uint32_t> old_rows = kept.members();
  for (std::uint32_t row = 0, taken = 0; row < rows; ++row) {
    table.relays.push_back(added.has(row) ? reader.get<Audited>() : base.relays[old_rows[taken]]);
    table.findings.push_back(added.has(row) ? Finding{} : old_findings[old_rows[taken++]]);
    require(table.relays.back().id.size() <= kLongestId, "the delta has an id that is too long");
  }

  const ByteView changes = reader.raw(rows);
  std::size_t countries = 0;
  for_each_column([&](auto field, unsigned bit) {
    std::vector<std::pair<std::size_t, std::uint64_t>> numbers;
    for (std::size_t row = 0; row < rows; ++row) {
      if ((changes[row] & bit) != 0) numbers.emplace_back(row, reader.count());
    }
    Dictionary dictionary(old_findings, field);
    for (const auto& [row, number] : numbers) {
      const auto& value = dictionary.read(number, reader);
      if constexpr (requires { value.size(); }) countries += value.size();
      require(countries <= kMostCountries, "the delta names too many countries");
      table.findings[row].*field = value;
    }
  });
  reader.finish();
  for (Finding& finding : table.findings) finding = as_decoded(std::move(finding));
  return table;
}

}  // namespace driftway::client
