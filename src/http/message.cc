#include "http/message.h"

#include "http/json.h"

namespace driftway {

std::string json_text(const Json& json) { return json.dump(-1, ' ', false, Json::error_handler_t::replace); }

std::string cell_text(const Json& value) {
  if (value.is_null()) return "";
  return value.is_string() ? value.get<std::string>() : value.dump();
}

void HttpHeaders::set(std::string_view name, std::string_view value) {
  if (value.find_first_of("\r\n") != std::string_view::npos) throw Error("the header {} has a line break", name);
  if (const std::string_view old = get(name); old.data() != nullptr) {
    lines_.replace(old.data() - lines_.data(), old.size(), value);
  } else {
    lines_ += fmt::format("{}: {}\r\n", name, value);
  }
}

std::string_view HttpHeaders::get(std::string_view name) const {
  for (std::string_view rest = lines_; !rest.empty(); rest.remove_prefix(rest.find('\n') + 1)) {
    if (!rest.starts_with(name) || rest[name.size()] != ':') continue;
    return rest.substr(0, rest.find('\r')).substr(name.size() + 2);
  }
  return {};
}

HttpResponse json_response(const Json& json, HttpStatus status) {
  return response_of(kJsonType, json_text(json) + "\n", status);
}

HttpResponse response_of(const char* content_type, std::string body, HttpStatus status) {
  const auto owner = std::make_shared<std::pair<std::string, std::string_view>>(std::move(body), "");
  owner->second = owner->first;
  HttpResponse response{.status = status, .body = {owner, &owner->second}};
  response.headers.set("Content-Type", content_type);
  response.headers.set("Cache-Control", "no-store");
  response.headers.set("X-Content-Type-Options", "nosniff");
  return response;
}

HttpResponse response_of(const HttpError& error) {
  HttpResponse response = json_response({{"error", {{"field", error.field}, {"cause", error.what()}}}}, error.status);
  if (error.status == HttpStatus::kUnavailable || error.status == HttpStatus::kTooManyRequests) {
    response.headers.set("Retry-After", std::to_string(error.retry_after_s));
  }
  return response;
}

HttpResponse preflight_response() {
  HttpResponse response = response_of("text/plain", "");
  response.headers.set("Access-Control-Allow-Methods", "GET, HEAD");
  response.headers.set("Access-Control-Allow-Headers", "*, Authorization");  // The star never covers that one.
  response.headers.set("Access-Control-Max-Age", "86400");
  return response;
}

}  // namespace driftway
