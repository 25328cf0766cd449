// A fleet's inventory: a CSV with a row for each of an operator's relays (docs/fleets.md). `init`, `status` and
// `watch` each read the columns that they need.
#pragma once

#include <map>
#include <optional>

#include "base/address.h"
#include "files/csv_reader.h"

namespace driftway {

// Each machine's monitor_http, if it has one, by its name.
using Machines = std::map<std::string, std::optional<Endpoint>>;

// These two throw Invalid.
std::string checked_machine_name(std::string_view name);         // It is to name a folder.
std::string add_machine(Machines& machines, const CsvRow& row);  // From `machine` and `monitor`. Returns the name.

}  // namespace driftway
