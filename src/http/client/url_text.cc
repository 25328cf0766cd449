#include "http/client/url_text.h"

#include <curl/curl.h>

#include <algorithm>
#include <memory>

#include "base/error.h"
#include "base/loopback.h"

namespace driftway {
namespace {

using CurlText = std::unique_ptr<char, void (*)(void*)>;

std::string part_of(const std::string& url, CURLUPart part) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parsed(curl_url(), curl_url_cleanup);
  char* found = nullptr;
  curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), CURLU_GUESS_SCHEME);
  if (curl_url_get(parsed.get(), part, &found, CURLU_DEFAULT_PORT) != CURLUE_OK) return "";
  std::string text = CurlText(found, curl_free).get();
  std::ranges::transform(text, text.begin(), [](unsigned char c) { return std::tolower(c); });
  return text;
}

}  // namespace

// Each copies `text`, since curl takes a length of 0 to mean "up to the null".
std::string url_escaped(std::string_view text) {
  return CurlText(curl_easy_escape(nullptr, std::string(text).c_str(), static_cast<int>(text.size())), curl_free).get();
}

std::string url_unescaped(std::string_view text) {
  std::string spaced(text);
  std::ranges::replace(spaced, '+', ' ');
  int size = 0;
  const CurlText plain(curl_easy_unescape(nullptr, spaced.c_str(), static_cast<int>(text.size()), &size), curl_free);
  return {plain.get(), static_cast<std::size_t>(size)};
}

std::string scheme_of(const std::string& url) { return part_of(url, CURLUPART_SCHEME); }

std::string host_of(const std::string& url) {
  std::string host = part_of(url, CURLUPART_HOST);
  if (host.ends_with('.')) host.pop_back();
  return host;
}

std::string port_of(const std::string& url) { return part_of(url, CURLUPART_PORT); }

std::string with_host(const std::string& url, const char* host) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parsed(curl_url(), curl_url_cleanup);
  char* changed = nullptr;
  curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), CURLU_GUESS_SCHEME);
  curl_url_set(parsed.get(), CURLUPART_HOST, host, 0);
  require(curl_url_get(parsed.get(), CURLUPART_URL, &changed, 0) == CURLUE_OK, "the address is malformed");
  return CurlText(changed, curl_free).get();
}

bool has_path(const std::string& url) { return part_of(url, CURLUPART_PATH).size() > 1; }

bool names_onion(const std::string& url) { return host_of(url).ends_with(".onion"); }

bool names_loopback(const std::string& url) {
  const std::string host = part_of(url, CURLUPART_HOST);
  try {
    return host == "localhost" || is_loopback(parse_endpoint(host + ":1").ip);
  } catch (const Invalid&) {
    return false;
  }
}

}  // namespace driftway
