// Compares ways to steady the table, on files from dump.cc: whom clients are offered, and the bytes of the findings in
// a delta that applies to any of the last K tables. Arguments: size|choice FILE... Link it as bench/http/refresh_size
// is.
#include <zstd.h>
#include <cmath>
#include <deque>
#include <map>
#include <set>
#include "client/filter.h"
#include "files/whole_file.h"
#include "geo/zone_map.h"
#include "log/table.h"
using namespace driftway;
struct Truth {
  bool abroad, hosted, counted;
  Country truly;
};
using Countries = std::vector<Country>;
struct Memory {
  std::deque<Stated> hours;
  std::optional<Stated> stated;
  std::map<Country, int> debt;
  int calm = 0;
};
Stated worst(Stated a, const Stated& b) {
  Countries either;
  if (!a.countries.empty() && !b.countries.empty())
    std::ranges::set_union(a.countries, b.countries, std::back_inserter(either));
  return {std::min(a.margin, b.margin), either};
}
using Policy = std::function<Stated(Memory&, const Stated&, unsigned phase)>;
Policy fresh(unsigned period) {
  return [=](Memory& m, const Stated& now, unsigned phase) {
    return m.stated && phase % period ? worst(now, *m.stated) : now;
  };
}
// This hour's, and whatever `times` of the `hours` before showed.
Policy window(unsigned hours, unsigned times) {
  return [=](Memory& m, Stated now, unsigned) {
    std::map<Country, unsigned> seen;
    std::vector<std::uint16_t> margins;
    for (unsigned ago = 0; ago < hours && ago < m.hours.size(); ++ago) {
      for (Country c : m.hours[ago].countries) ++seen[c];
      margins.push_back(m.hours[ago].margin);
    }
    std::ranges::sort(margins);
    if (margins.size() >= times) now.margin = std::min(now.margin, margins[times - 1]);
    std::set all(now.countries.begin(), now.countries.end());
    for (auto [c, n] : seen)
      if (n >= times && !all.empty()) all.insert(c);
    return Stated{now.margin, {all.begin(), all.end()}};
  };
}
// A relay with fewer earlier hours than this is stated at its worst.
Policy probation(unsigned hours, Policy inner) {
  return [=](Memory& m, const Stated& now, unsigned phase) {
    return m.hours.size() < hours ? Stated{} : inner(m, now, phase);
  };
}
Policy coarse(Policy inner) {
  return [=](Memory& m, const Stated& now, unsigned phase) {
    Stated s = inner(m, now, phase);
    for (std::uint16_t step : {20, 10, 5, 3})
      if (s.margin >= step) {
        s.margin = step;
        break;
      }
    return s;
  };
}
std::size_t zipped(const Bytes& b) {
  Bytes out(ZSTD_compressBound(b.size()));
  return ZSTD_compress(out.data(), out.size(), b.data(), b.size(), 9);
}

// Bytes by: values numbered globally; ranked by their count in a context; an ideal adaptive code with that context.
std::array<double, 3> sizes(const std::vector<Verdict>& tables, std::size_t last, std::size_t span, bool verbose) {
  const Verdict& table = tables[last];
  const auto fields = [](const Finding& f) {
    return std::array{encode(f.status, f.reason), encode(f.since), encode(f.within_km, f.basis), encode(f.margin),
                      encode(f.countries)};
  };
  Bytes changed(table.relays.size(), span > 30 ? 31 : 0);
  for (std::size_t back = 1; back <= span && span <= 30; ++back) {
    const Verdict& old = tables[last - back];
    for (std::size_t row = 0, at = 0; row < changed.size(); ++row) {
      while (at < old.relays.size() && old.relays[at].id < table.relays[row].id) ++at;
      if (at == old.relays.size() || old.relays[at] != table.relays[row]) {
        changed[row] = 31;
        continue;
      }
      const auto a = fields(table.findings[row]), b = fields(old.findings[at]);
      for (int f = 0; f < 5; ++f) changed[row] |= (a[f] != b[f]) << f;
    }
  }
  std::array<double, 3> total{double(zipped(changed)), double(zipped(changed)), 0};
  if (verbose) fmt::print("    span {} flags {}", span, total[0]);
  for (int f = 0; f < 5; ++f) {
    std::map<Bytes, std::size_t> numbers;
    std::map<Bytes, std::vector<std::pair<int, std::size_t>>> ranks;
    std::map<Bytes, std::array<double, 2>> flags;
    Writer global, literals, ranked, escapes;
    double bits = 0, flag_bits = 0;
    for (int pass = 0; pass < 2; ++pass)
      for (std::size_t row = 0; row < changed.size(); ++row) {
        const bool sent = changed[row] >> f & 1;
        const Claim& c = table.relays[row].claim;
        const Finding& found = table.findings[row];
        if (pass == 0) {
          auto& n =
              flags[f < 2 ? encode(changed[row] & ((1 << f) - 1)) : encode(c.country, changed[row] & ((1 << f) - 1))];
          flag_bits -= std::log2((n[sent] + .5) / (n[0] + n[1] + 1)), ++n[sent];
        }
        if (sent != pass) continue;
        const bool ok = found.status == Status::kVerified;
        const int cell = std::atoi(getenv("CELL") ?: "20");
        const Bytes context =
            f == 0          ? Bytes{}
            : f == 1 || !ok ? encode(ok)
            : f == 2        ? encode(c.country)
                            : encode(c.country, (c.position.latitude_tenths + 900) / cell,
                                     (c.position.longitude_tenths + 1800) / cell, getenv("NOKM") ? 0 : found.within_km);
        const Bytes value = fields(found)[f];
        const auto [entry, is_new] = numbers.try_emplace(value, numbers.size() + 1);
        auto& list = ranks[context];
        std::size_t rank = std::ranges::find(list, entry->second, &std::pair<int, std::size_t>::second) - list.begin();
        if (sent) {
          global.count(is_new ? 0 : entry->second);
          if (is_new) literals.raw(value);
          ranked.count(rank == list.size() ? 0 : rank + 1);
          if (rank == list.size()) escapes.count(is_new ? 0 : entry->second);
          double all = 1;
          for (auto& e : list) all += e.first;
          bits -= std::log2((rank == list.size() ? 1 + .5 * list.size() : list[rank].first - .5) / all);
        }
        if (rank == list.size()) list.emplace_back(0, entry->second);
        for (++list[rank].first; rank > 0 && list[rank].first > list[rank - 1].first; --rank)
          std::swap(list[rank], list[rank - 1]);
      }
    const double l = zipped(literals.take()), g = zipped(global.take()), r = zipped(ranked.take()),
                 e = zipped(escapes.take());
    total[0] += l + g, total[1] += l + r + e, total[2] += l + e + (bits + flag_bits) / 8;
    if (verbose)
      fmt::print(" | lit {} glob {} rank {} esc {} ideal {:.0f}+{:.0f}", l, g, r, e, bits / 8, flag_bits / 8);
  }
  if (verbose) fmt::print("\n");
  return total;
}

int main(int count, char** arguments) {
  const std::vector<std::pair<std::string, Policy>> policies{{"hourly", window(0, 1)},
                                                             {"fresh12", fresh(12)},
                                                             {"1of1", window(1, 1)},
                                                             {"1of1+p", probation(1, window(1, 1))},
                                                             {"1of2+p", probation(2, window(2, 1))},
                                                             {"1of5", window(5, 1)},
                                                             {"1of11", window(11, 1)},
                                                             {"2of5", window(5, 2)},
                                                             {"2of8", window(8, 2)},
                                                             {"2of11", window(11, 2)},
                                                             {"2of23", window(23, 2)},
                                                             {"3of23", window(23, 3)},
                                                             {"hourly+c", coarse(window(0, 1))},
                                                             {"2of11+c", coarse(window(11, 2))}};
  std::map<std::string, std::map<std::string, std::pair<long, long>>> tally;
  for (int file = 2; file < count; ++file) {
    const std::string content = read_file(arguments[file]);
    Reader reader(bytes_of(content));
    std::vector<Verdict> verdicts(reader.get<std::uint32_t>());
    reader.count();
    std::vector<std::vector<Truth>> truths;
    for (Verdict& each : verdicts)
      each = decode<Verdict>(reader.get<Bytes>()), truths.push_back(reader.get<std::vector<Truth>>());
    for (const auto& [name, policy] : policies) {
      if (getenv("ONLY") && name != getenv("ONLY")) continue;
      std::vector<Verdict> tables = verdicts;
      std::map<std::string, Memory> memories;
      for (std::size_t epoch = 0; epoch < tables.size(); ++epoch) {
        Verdict& table = tables[epoch];
        for (std::size_t row = 0; row < table.relays.size(); ++row) {
          Finding& found = table.findings[row];
          if (found.status != Status::kVerified) {
            found.countries.clear();
            continue;
          }
          Memory& memory = memories[table.relays[row].id];
          const Stated now{found.margin, found.countries};
          memory.stated = policy(memory, now, epoch + table.relays[row].addresses.ipv4->bytes[0]);
          memory.hours.push_front(now);
          found.margin = memory.stated->margin, found.countries = memory.stated->countries;
        }
        if (!truths[epoch][0].counted || (tables.size() > 60 && epoch < 40)) continue;
        client::Filter filter;
        filter.claimed = all_countries();
        std::set<std::string> offered;
        for (const Verdict chosen = client::Choice(table, filter, client::Spelling::kSetting).chosen();
             const Audited& each : chosen.relays)
          offered.insert(each.id);
        const auto add = [&](const char* what, bool yes) {
          tally[name][what].first += yes, ++tally[name][what].second;
        };
        for (std::size_t row = 0; row < table.relays.size(); ++row) {
          const Finding& found = table.findings[row];
          const auto not_in = [&](Country c) {
            return !found.countries.empty() && !std::ranges::count(found.countries, c);
          };
          if (truths[epoch][row].abroad)
            add("liar-country", offered.contains(table.relays[row].id)),
                add("liar-notin", not_in(truths[epoch][row].truly)), add("liar-m3", found.margin >= 3);
          if (truths[epoch][row].hosted)
            add("country", offered.contains(table.relays[row].id)), add("notinDE", not_in({'D', 'E'})),
                add("m3", found.margin >= 3), add("m5", found.margin >= 5);
        }
      }
      if (arguments[1] != std::string("size")) continue;
      std::string line = fmt::format("{:9}", name);
      for (std::size_t span : {1, 3, 6, 25, 99}) {
        const auto [a, b, c] = sizes(tables, tables.size() - 1, span, getenv("ONLY"));
        line += fmt::format("  {}: {:.1f} {:.1f} {:.1f}", span, a / 1000, b / 1000, c / 1000);
      }
      fmt::print("{}\n", line);
    }
  }
  for (const auto& [name, figures] : tally) {
    fmt::print("{:9}", name);
    for (const auto& [what, each] : figures) fmt::print(" {} {:.1f}", what, 100.0 * each.first / each.second);
    fmt::print("\n");
  }
}
