#pragma once

#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "base/numbers.h"
#include "http/message.h"

namespace driftway {

using Json = nlohmann::ordered_json;

template <typename Tag, typename Integer>
void to_json(Json& json, const Number<Tag, Integer>& number) {
  json = number.value;
}

template <typename Tag, std::size_t Size>
void to_json(Json& json, const Opaque<Tag, Size>& value) {
  json = to_hex(value);
}

template <typename Value>
Json or_null(const std::optional<Value>& value) {
  return value ? Json(*value) : Json();
}

inline std::int64_t unix_ms(WallTime time) { return time.time_since_epoch().count(); }

// What another program has sent. Throws Json::exception unless it is JSON. Throws Error, naming `sender`, if it is
// nested too deeply, or would take too much memory.
Json parse_json(std::string_view text, std::string_view sender);
Json parse_json_or_null(std::string_view text, std::string_view sender);  // In place of the first exception.

std::string json_text(const Json& json);   // Bytes that are not UTF-8 are replaced.
std::string cell_text(const Json& value);  // As in a table: without quotes, and empty for null.
HttpResponse json_response(const Json& json, HttpStatus status = HttpStatus::kOk);

}  // namespace driftway
