#include "lab/cluster/plan.h"

#include <set>

#include "base/address.h"
#include "base/quoted_text.h"
#include "files/content.h"
#include "files/csv_records.h"
#include "lab/cluster/json_file.h"
#include "log/restart.h"

namespace driftway {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MeshFiles, hosts, rtts)
}

namespace driftway::lab {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FaultPlan, kill_at, kill_share, down_seconds, from_epoch, last_epoch,
                                                stall, mute, two_reports, evade, stalling_third, wrong_clocks,
                                                lying_seats)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LossPlan, share, at, one_region, back_after_seconds, restart_at)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ArrivalPlan, without_probes, absent_share, late_in, late_share, late_before_seconds,
                                   late_after_seconds, joins_in, joins)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LinePlan, mbit, slow_mbit, slow_share, busy_share, relays_per_line)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Plan, seed, relays, colluders, family, settings, mesh, least_verified, most_accepted,
                                   epochs, epoch_seconds, deadline_seconds, seats, term_epochs, switch_at, most_changes,
                                   first_close_ms, warm_up_seconds, calibration_seconds, addresses, spare_addresses,
                                   more_addresses, first_port, uneven, lone_seats, lone_relays, worker_threads, lines,
                                   faults, loss, arrivals, members, downloads, time_sheets)

Epoch Plan::epoch_at(std::size_t place) const {
  const Epoch counted{static_cast<std::uint32_t>(place)};
  if (!loss.needs_restart_by(counted)) return counted;
  return least_first_epoch(loss.epoch(), {}, term_epochs) + (counted.value - loss.epoch().value);
}

bool Plan::is_first_of_restart(Epoch epoch) const {
  return loss.needs_restart_by(epoch) && epoch == epoch_at(loss.epoch().value);
}

Plan read_plan(const std::filesystem::path& file) {
  auto given = read_json<nlohmann::json>(file);
  if (given.is_object()) {
    given.emplace("more_addresses", nlohmann::json::array());  // 0.2.0 wrote none.
    given.emplace("loss", LossPlan{});                         // It is written only if there is one.
    given.emplace("time_sheets", false);                       // Likewise.
    given.emplace("switch_at", 0);                             // Likewise.
    given.emplace("arrivals", ArrivalPlan{});                  // Likewise.
    given.emplace("members", 0);                               // Likewise.
    if (given["loss"].is_object()) given["loss"].emplace("restart_at", 0);
    if (given.contains("faults") && given["faults"].is_object()) {
      for (const char* newer : {"mute", "lying_seats"}) given["faults"].emplace(newer, false);
      given["faults"].emplace("last_epoch", 0);
    }
  }
  const auto fail = [&](const std::string& key, std::string_view cause) {
    throw Error("{}: {} {}", file.string(), quoted_text(key), cause);
  };
  const nlohmann::json blank = Plan{};
  for (const nlohmann::json& difference : nlohmann::json::diff(blank, given)) {
    const nlohmann::json::json_pointer key(difference.at("path"));
    if (difference.at("op") == "remove") fail(key.to_string(), "is missing");
    if (difference.at("op") == "replace" && !(blank.at(key).is_number() && given.at(key).is_number()) &&
        blank.at(key).type() != given.at(key).type()) {
      fail(key.to_string(), fmt::format("must be of type {}", blank.at(key).type_name()));
    }
  }
  // The conversion would take -1 or 2.5 for a count, and pass over a key that it does not know.
  const auto plan = naming_file(file, [&] { return given.get<Plan>(); });
  for (const nlohmann::json& difference : nlohmann::json::diff(given, plan)) {
    fail(difference.at("path"),
         difference.at("op") == "remove" ? "is not a key of a plan" : "is out of range, or not a whole number");
  }
  return plan;
}

void write_plan(const std::filesystem::path& file, const Plan& plan) {
  nlohmann::json written = plan;
  if (plan.loss.share == 0) written.erase("loss");
  if (!plan.time_sheets) written.erase("time_sheets");
  if (plan.switch_at == 0) written.erase("switch_at");
  if (!plan.arrivals.without_probes) written.erase("arrivals");
  if (plan.members == 0) written.erase("members");
  if (plan.faults.last_epoch == 0) written["faults"].erase("last_epoch");
  write_json(file, written);
}

std::vector<std::string> read_addresses(const std::filesystem::path& file) {
  const std::string content = read_text_file(file);
  std::vector<std::string> addresses;
  std::set<IpAddress> seen;
  std::size_t number = 1;
  for (std::string_view rest = content; !rest.empty(); rest.remove_prefix(first_line_size(rest)), ++number) {
    const std::string line(rest.substr(0, first_line_size(rest)));
    const std::string word = visible_part(line.substr(0, line.find('#')));
    if (word.empty()) continue;
    try {
      require(seen.insert(parse_ip(word)).second, "this address is listed twice");
      require(seen.begin()->index() == seen.rbegin()->index(), "the addresses must be all IPv4 or all IPv6");
    } catch (const Invalid& cause) {
      throw Error("{}, line {}: {}", file.string(), number, cause.what());
    }
    addresses.push_back(word);
  }
  if (addresses.empty()) throw Error("{}: there is no address in it", file.string());
  return addresses;
}

}  // namespace driftway::lab
