#include "api/http.h"

#include "api/json.h"

namespace driftway {

std::string json_text(const Json& json) { return json.dump(-1, ' ', false, Json::error_handler_t::replace); }

HttpResponse json_response(const Json& json, HttpStatus status) {
  return response_of(kJsonType, json_text(json) + "\n", status);
}

HttpResponse response_of(const char* content_type, std::string body, HttpStatus status) {
  return {status,
          {{"Content-Type", content_type}, {"Cache-Control", "no-store"}, {"X-Content-Type-Options", "nosniff"}},
          std::make_shared<const std::string>(std::move(body))};
}

HttpResponse response_of(const HttpError& error) {
  HttpResponse response = json_response({{"error", {{"field", error.field}, {"cause", error.what()}}}}, error.status);
  if (error.status == HttpStatus::kUnavailable || error.status == HttpStatus::kTooManyRequests) {
    response.headers["Retry-After"] = "1";
  }
  return response;
}

}  // namespace driftway
