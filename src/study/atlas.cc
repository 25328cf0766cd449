#include "study/atlas.h"

#include <boost/json/array.hpp>
#include <boost/json/value.hpp>

#include <cmath>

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

// What the API sends for a wrong number or a missing key is saved like any download.
void refuse_api_error(const json::object& record) {
  const json::object* error = field_of(record, {"error"}).if_object();
  if (error == nullptr || record.size() > 1) return;
  throw Invalid("this is an error from RIPE Atlas: {}", quoted_text(string_in(field_of(*error, {"detail", "title"}))));
}

struct Packets {
  bool any_sent = false;
  std::optional<double> least_ms;
};

// A duplicate's time may be counted from a later packet, so the packets are read where there are any, and not `min`.
// A packet with an error did not reach the target's network, and says nothing about the target.
Packets packets_of(const json::object& result) {
  Packets packets;
  const auto add = [&](std::optional<double> ms) {
    if (ms > 0) packets = {true, std::min(ms.value_or(0), packets.least_ms.value_or(ms.value_or(0)))};
  };
  const json::array* each = field_of(result, {"result"}).if_array();
  if (each == nullptr) {
    packets.any_sent = number_in(field_of(result, {"sent"}), "sent") > 0;
    add(number_in(field_of(result, {"min"}), "min"));
    return packets;
  }
  for (const json::value& item : *each) {
    require(item.is_object(), "result holds something that is no packet");
    const json::object& packet = item.get_object();
    packets.any_sent |= packet.contains("x");
    if (!packet.contains("dup")) add(number_in(field_of(packet, {"rtt"}), "rtt"));
  }
  return packets;
}

// Throws Invalid if it has none. GeoJSON gives the longitude first.
Claim place_of_probe(const json::object& probe) {
  const json::object* geometry = field_of(probe, {"geometry"}).if_object();
  const json::array* point = geometry == nullptr ? nullptr : field_of(*geometry, {"coordinates"}).if_array();
  const bool has_point = point != nullptr && point->size() >= 2;
  const auto latitude = number_in(has_point ? (*point)[1] : field_of(probe, {"latitude"}), "its latitude");
  const auto longitude = number_in(has_point ? (*point)[0] : field_of(probe, {"longitude"}), "its longitude");
  if (!latitude || !longitude) throw Invalid("it has no coordinates");
  const std::string_view country = string_in(field_of(probe, {"country_code", "country"}));
  require(!country.empty(), "it has no country");
  return make_claim(country, *latitude, *longitude);
}

// Atlas goes on listing the last address of a probe that is gone, though another host may have it by now.
bool is_gone(const json::object& probe) {
  const json::object* status = field_of(probe, {"status"}).if_object();
  const std::string_view name =
      string_in(status != nullptr ? field_of(*status, {"name"}) : field_of(probe, {"status_name"}));
  return name == "Abandoned" || name == "Written Off" || !field_of(probe, {"date_decommissioned"}).is_null();
}

}  // namespace

void parse_atlas_pings(std::string_view text, std::string_view name, const Notice& notice,
                       const std::function<void(const AtlasPing&)>& handle) {
  std::size_t results = 0;
  std::size_t other_kinds = 0;
  std::size_t unsent = 0;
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
      ++unsent;
      return;
    }
    require(!address.empty(), "the result has no dst_addr");
    handle({std::move(probe), address, string_in(field_of(result, {"dst_name", "name"})), packets.least_ms, line});
  });
  if (other_kinds > 0 && other_kinds == results) throw Error("{}: none of its {} results is a ping", name, results);
  if (other_kinds > 0) notice(fmt::format("{}: results ignored that are not pings: {}", name, other_kinds));
  if (unsent > 0) notice(fmt::format("{}: results ignored in which the probe had only errors: {}", name, unsent));
}

std::vector<AtlasProbe> parse_atlas_probes(std::string_view text, std::string_view name, const Notice& notice) {
  std::vector<AtlasProbe> probes;
  std::size_t placeless = 0;
  std::string first_placeless;
  const auto add = [&](const json::object& probe) {
    // An anchor has an id of its own, but results name its probe.
    const std::string id = probe_id_in(field_of(probe, {"probe", "id"}),
                                       "this is no list of RIPE Atlas probes: it has no whole number in id");
    try {
      probes.push_back({id, place_of_probe(probe)});
    } catch (const Invalid& error) {
      if (placeless++ == 0) first_placeless = fmt::format("{}: {}", id, error.what());
      return;
    }
    for (const std::string_view key : {"address_v4", "address_v6", "ip_v4", "ip_v6", "fqdn"}) {
      const std::string_view alias = string_in(field_of(probe, {key}));
      if (!alias.empty() && (key == "fqdn" || !is_gone(probe))) probes.back().aliases.emplace_back(alias);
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
  if (const std::size_t read = probes.size() + placeless; static_cast<double>(read) < promised) {
    notice(fmt::format("{}: it has {} of the list's {} probes. Append the other pages to it", name, read, promised));
  }
  if (placeless > 0) {
    notice(fmt::format("{}: probes ignored that have no place: {}, such as {}", name, placeless, first_placeless));
  }
  if (probes.empty()) throw Error("{}: it has no probe with a place", name);
  return probes;
}

}  // namespace driftway
