// Reads a long list of JSON objects one at a time, however it was saved: as an array, one a line, or as several
// downloads in a row.
#pragma once

#include <boost/json/object.hpp>
#include <functional>
#include <string_view>

namespace driftway {

bool is_json_records(std::string_view text);  // By how it begins.

// `handle` also gets the line on which the object begins. Throws an Error that names the file, the line and the cause,
// also for any Error that `handle` throws.
void for_each_json_record(std::string_view text, std::string_view name,
                          const std::function<void(const boost::json::object&, std::size_t line)>& handle);

}  // namespace driftway
