#include "study/atlas.h"

#include <boost/json/array.hpp>
#include <boost/json/value.hpp>

#include <cmath>
#include <ranges>
#include <set>

#include "base/loopback.h"
#include "base/number_text.h"
#include "base/quoted_text.h"
#include "files/claim_csv.h"
#include "study/json_records.h"

namespace driftway {
namespace {

namespace json = boost::json;

// Under the first of the names that has a value. Null if none has.
const json::value& field_of(const json::object& record, std::initializer_list<std::string_view> names) {
  static const json::value null;
  for (const std::string_view name : names) {
    if (const json::value* found = record.if_contains(name); found != nullptr && !found->is_null()) return *found;
  }
  return null;
}

std::string_view string_in(const json::value& value) {
  return value.is_string() ? std::string_view(value.get_string()) : "";
}

std::optional<double> number_in(const json::value& value, std::string_view name) {
  if (value.is_null()) return std::nullopt;
  if (value.is_number()) return value.to_number<double>();
  const auto quoted = parse_number<double>(string_in(value));  // As the first firmware wrote them.
  if (!quoted || !std::isfinite(*quoted)) throw Invalid("{} is not a number", name);
  return quoted;
}

std::string probe_id_in(const json::value& value, const char* otherwise) {
  require(value.is_int64(), otherwise);
  return std::to_string(value.get_int64());
}

std::optional<IpAddress> address_in(std::string_view text) {
  try {
    return text.empty() ? std::nullopt : std::optional(parse_ip(text));
  } catch (const Invalid&) {
    return std::nullopt;
  }
}

// Such an address means another machine in each network.
bool is_local(const IpAddress& ip) { return is_private(ip) || is_loopback(ip) || ip == wildcard_of(ip); }

// What the API sends for a wrong number or a missing key is saved like any download.
void refuse_api_error(const json::object& record) {
  const json::object* error = field_of(record, {"error"}).if_object();
  if (error == nullptr || record.size() > 1) return;
  throw Invalid("this is an error from RIPE Atlas: {}", quoted_text(string_in(field_of(*error, {"detail", "title"}))));
}

struct Packets {
  bool any_sent = false;
  std::optional<double> least_ms;
  bool any_unrouted = false;  // A reply still had the TTL that systems start with, so it passed no router.
};

// A duplicate's time may be counted from a later packet, so the packets are read where there are any, and not `min`.
// A reply that names a source came by another than the first. A packet with an error did not reach the target's
// network, and says nothing about the target.
Packets packets_of(const json::object& result) {
  Packets packets;
  std::optional<double> ttl = number_in(field_of(result, {"ttl"}), "ttl");
  const auto add = [&](std::optional<double> ms) {
    if (!ms || *ms <= 0) return;
    packets = {true, std::min(*ms, packets.least_ms.value_or(*ms)),
               packets.any_unrouted || ttl == 64 || ttl == 128 || ttl == 255};
  };
  const json::array* each = field_of(result, {"result"}).if_array();
  if (each == nullptr) {
    if (number_in(field_of(result, {"dup"}), "dup") > 0) return packets;
    packets.any_sent = number_in(field_of(result, {"sent"}), "sent") > 0;
    add(number_in(field_of(result, {"min"}), "min"));
    return packets;
  }
  for (const json::value& item : *each) {
    require(item.is_object(), "result holds something that is no packet");
    const json::object& packet = item.get_object();
    packets.any_sent |= packet.contains("x");
    if (packet.contains("ttl")) ttl = number_in(packet.at("ttl"), "ttl");
    if (field_of(packet, {"dup", "src_addr", "srcaddr", "src_Addr"}).is_null())
      add(number_in(field_of(packet, {"rtt"}), "rtt"));
  }
  return packets;
}

// Why a result says nothing of the way from its probe's listed place to its target. Null if it does.
const char* flaw_of(const json::object& result, const Packets& packets, const IpAddress& target,
                    const ProbeLine& line) {
  const std::optional<IpAddress> from = address_in(string_in(field_of(result, {"from"})));
  const auto is_comparable = [&](const AddressBlock& each) { return family_of(each.start) == family_of(*from); };
  const auto holds_it = [&](const AddressBlock& each) { return each.holds(*from); };
  if (from && !is_local(*from) && std::ranges::any_of(line.networks, is_comparable) &&
      std::ranges::none_of(line.networks, holds_it)) {
    return "whose probe was in another network than the list has, and so may have moved (use the list of that day)";
  }
  const AddressBlock its_link{target, family_of(target) == kIpv4 ? 24 : 64};
  if (packets.any_unrouted && !(from && its_link.holds(*from)))
    return "that the probe's own network answered, as their TTL shows";
  if (!packets.least_ms && (line.broken & family_of(target)) != 0)
    return "with no reply, from a probe that cannot use that IP version";
  return nullptr;
}

// The API gives each as an object, and the archive gives only the slug.
std::set<std::string_view> tags_of(const json::object& probe) {
  std::set<std::string_view> slugs;
  if (const json::array* tags = field_of(probe, {"tags"}).if_array()) {
    for (const json::value& tag : *tags)
      slugs.insert(string_in(tag.is_object() ? field_of(tag.get_object(), {"slug"}) : tag));
  }
  return slugs;
}

// Throws Invalid if it has none. GeoJSON gives the longitude first.
Claim place_of_probe(const json::object& probe, const std::set<std::string_view>& tags, Places use) {
  require(!tags.contains("system-auto-geoip-country"), "Atlas has put it at its country's centre");
  if (use == Places::kReliedOn) {
    require(!tags.contains("system-auto-geoip-city"), "Atlas has guessed its town from its address");
    require(!tags.contains("system-geoloc-disputed"), "Atlas disputes its place");
  }
  const json::object* geometry = field_of(probe, {"geometry"}).if_object();
  const json::array* point = geometry == nullptr ? nullptr : field_of(*geometry, {"coordinates"}).if_array();
  const bool has_point = point != nullptr && point->size() >= 2;
  const auto latitude = number_in(has_point ? (*point)[1] : field_of(probe, {"latitude"}), "its latitude");
  const auto longitude = number_in(has_point ? (*point)[0] : field_of(probe, {"longitude"}), "its longitude");
  if (!latitude || !longitude || (*latitude == 0 && *longitude == 0)) throw Invalid("it has no coordinates");
  const std::string_view country = string_in(field_of(probe, {"country_code", "country"}));
  require(!country.empty(), "it has no country");
  return make_claim(country, *latitude, *longitude);
}

// Atlas goes on listing the last address of a probe that is away, though another host may have it by now. An anchor
// keeps its own through an outage.
bool has_left_its_address(const json::object& probe) {
  constexpr std::array<std::string_view, 5> kStatuses{"Never Connected", "Connected", "Disconnected", "Abandoned",
                                                      "Written Off"};
  const json::value& status = field_of(probe, {"status"});
  const json::value& number = status.is_object() ? field_of(status.get_object(), {"id"}) : status;
  std::string_view name =
      string_in(status.is_object() ? field_of(status.get_object(), {"name"}) : field_of(probe, {"status_name"}));
  if (name.empty() && number.is_int64())
    name = kStatuses.at(std::min<std::uint64_t>(number.get_int64(), kStatuses.size() - 1));
  const bool is_there =
      name.empty() || name == "Connected" || (name == "Disconnected" && field_of(probe, {"is_anchor"}) == true);
  return !is_there || field_of(probe, {"is_disabled"}) == true || !field_of(probe, {"date_decommissioned"}).is_null();
}

// The listed address is the one from which the probe reaches Atlas. Behind a NAT that is the router's, which may be
// the provider's, and far away.
void add_addresses(const json::object& record, const std::set<std::string_view>& tags, AtlasProbe& probe) {
  struct Version {
    Families family;
    int provider_bits;  // A provider that hands out a new address mostly stays within these.
    std::string_view address, anchors_address, prefix, translated, broken;
  };
  constexpr std::array<Version, 2> kVersions{
      {{kIpv4, 16, "address_v4", "ip_v4", "prefix_v4", "system-ipv4-rfc1918", "system-ipv4-doesnt-work"},
       {kIpv6, 32, "address_v6", "ip_v6", "prefix_v6", "system-ipv6-ula", "system-ipv6-doesnt-work"}}};
  for (const Version& version : kVersions) {
    if (tags.contains(version.broken)) probe.line.broken |= version.family;
    const std::string_view prefix = string_in(field_of(record, {version.prefix}));
    const std::size_t slash = prefix.find('/');
    if (const auto start = address_in(prefix.substr(0, slash))) {
      const int bits = parse_number<std::uint8_t>(prefix.substr(slash + 1)).value_or(version.provider_bits);
      probe.line.networks.push_back({*start, std::min(bits, version.provider_bits)});
    }
    const auto address = address_in(string_in(field_of(record, {version.address, version.anchors_address})));
    if (!address || is_local(*address)) continue;
    probe.line.networks.push_back({*address, version.provider_bits});
    if (!has_left_its_address(record) && !tags.contains(version.translated))
      probe.aliases.push_back(to_string(*address));
  }
  if (const std::string_view name = string_in(field_of(record, {"fqdn"})); !name.empty())
    probe.aliases.emplace_back(name);
}

}  // namespace

bool AddressBlock::holds(const IpAddress& ip) const {
  const auto bytes = [](const auto& each) { return ByteView(each.bytes); };
  return ip.index() == start.index() &&
         std::ranges::all_of(std::views::iota(0, bits),
                             [ours = std::visit(bytes, start), its = std::visit(bytes, ip)](int bit) {
                               return ((ours[bit / 8] ^ its[bit / 8]) & (0x80 >> (bit % 8))) == 0;
                             });
}

void parse_atlas_pings(std::string_view text, std::string_view name, const ProbeLines& lines, const Notice& notice,
                       const std::function<void(const AtlasPing&)>& handle) {
  std::size_t results = 0;
  std::size_t other_kinds = 0;
  std::map<std::string_view, std::size_t> flawed;
  for_each_json_record(text, name, [&](const json::object& result, std::size_t line) {
    refuse_api_error(result);
    std::string probe =
        probe_id_in(field_of(result, {"prb_id"}), "this is no RIPE Atlas result: it has no whole number in prb_id");
    ++results;
    // The first firmwares name no type.
    const std::string_view type = string_in(field_of(result, {"type"}));
    if (type.empty() ? !result.contains("min") : type != "ping") {
      ++other_kinds;
      return;
    }
    const Packets packets = packets_of(result);
    const std::string_view address = string_in(field_of(result, {"dst_addr", "addr"}));
    if (!packets.any_sent) {
      ++flawed["in which the probe had only errors or duplicates"];
      return;
    }
    const std::optional<IpAddress> target = address_in(address);
    require(target.has_value(), "the result has no IP address in dst_addr");
    const std::string_view target_name = string_in(field_of(result, {"dst_name", "name"}));
    static const ProbeLine unknown;
    const auto listed = lines.find(probe);
    const char* flaw = flaw_of(result, packets, *target, listed == lines.end() ? unknown : listed->second);
    if (is_local(*target) && !target_name.empty() && !address_in(target_name))
      flaw = "in which a name led to a private address";
    if (flaw != nullptr) {
      ++flawed[flaw];
      return;
    }
    handle({std::move(probe), address, target_name, packets.least_ms, line});
  });
  if (other_kinds > 0 && other_kinds == results) throw Error("{}: none of its {} results is a ping", name, results);
  if (other_kinds > 0) notice(fmt::format("{}: results ignored that are not pings: {}", name, other_kinds));
  for (const auto& [flaw, count] : flawed) notice(fmt::format("{}: results ignored {}: {}", name, flaw, count));
}

std::vector<AtlasProbe> parse_atlas_probes(std::string_view text, std::string_view name, Places use,
                                           const Notice& notice) {
  std::vector<AtlasProbe> probes;
  std::size_t read = 0;
  std::map<std::string, std::vector<std::string>> placeless;  // By cause.
  const auto add = [&](const json::object& record) {
    ++read;
    // An anchor has an id of its own, which may be some probe's too. Results name its probe, once it has one.
    const json::value& id = record.contains("probe") ? record.at("probe") : field_of(record, {"id"});
    if (id.is_null() && record.contains("probe")) return;
    AtlasProbe& probe =
        probes.emplace_back(probe_id_in(id.is_object() ? field_of(id.get_object(), {"id"}) : id,
                                        "this is no list of RIPE Atlas probes: it has no whole number in id"));
    const std::set<std::string_view> tags = tags_of(id.is_object() ? id.get_object() : record);
    add_addresses(record, tags, probe);
    try {
      probe.place = place_of_probe(record, tags, use);
    } catch (const Invalid& error) {
      placeless[error.what()].push_back(probe.id);
    }
  };
  double promised = 0;
  for_each_json_record(text, name, [&](const json::object& record, std::size_t /*line*/) {
    refuse_api_error(record);
    const json::array* page = field_of(record, {"results", "objects"}).if_array();
    if (page == nullptr) {
      add(record);
      return;
    }
    promised = std::max(promised, number_in(field_of(record, {"count"}), "count").value_or(0));
    for (const json::value& probe : *page) {
      require(probe.is_object(), "the list holds something that is no probe");
      add(probe.get_object());
    }
  });
  if (static_cast<double>(read) < promised) {
    notice(fmt::format("{}: it has {} of the list's {} probes. Append the other pages to it", name, read, promised));
  }
  for (const auto& [cause, ids] : placeless) {
    notice(
        fmt::format("{}: probes ignored that have no place: {}, such as {}: {}", name, ids.size(), ids.front(), cause));
  }
  if (std::ranges::none_of(probes, [](const AtlasProbe& each) { return each.place.has_value(); }))
    throw Error("{}: it has no probe with a place", name);
  return probes;
}

}  // namespace driftway
