#include "http/client/direct.h"

#include <unistd.h>

#include <algorithm>

#include "base/error.h"
#include "base/loopback.h"

namespace driftway {
namespace {

// Not through a locale, whose tables a client in WebAssembly would have to carry.
std::string in_lower_case(std::string_view text) {
  std::string lower(text);
  for (char& letter : lower) letter = letter >= 'A' && letter <= 'Z' ? static_cast<char>(letter - 'A' + 'a') : letter;
  return lower;
}

// HTTP clients disagree on what a backslash ends, so with one this is the whole authority, which is no known host.
std::string plain_host_of(std::string_view url) {
  const std::size_t slash = url.find('/');
  if (slash != url.npos && slash > 0 && url.substr(slash - 1).starts_with("://")) url.remove_prefix(slash + 2);
  url = url.substr(0, url.find_first_of("/?#"));
  if (!url.contains('\\')) url.remove_prefix(url.rfind('@') + 1);
  if (!url.ends_with(']') && !url.contains('\\')) url = url.substr(0, url.rfind(':'));
  return in_lower_case(url.substr(0, url.find_last_not_of('.') + 1));
}

bool is_loopback_host(const std::string& host) try {
  return host == "localhost" || is_loopback(parse_endpoint(host + ":1").ip);
} catch (const Invalid&) {
  return false;
}

}  // namespace

Environment own_environment() {
  std::size_t count = 0;
  while (environ != nullptr && environ[count] != nullptr) ++count;
  return {environ, count};
}

Variable variable_called(std::string_view name, Environment environment) {
  Variable found;
  for (const std::string_view text : environment) {
    const std::string_view its_name = text.substr(0, text.find('='));
    if (text.size() <= name.size() + 1 || its_name <= found.name || in_lower_case(its_name) != name) continue;
    found = {std::string(its_name), std::string(text.substr(name.size() + 1))};
  }
  // Under CGI, a stranger's header sets this one.
  const bool is_strangers = found.name == "HTTP_PROXY" && !variable_called("request_method", environment).value.empty();
  return is_strangers ? Variable{} : found;
}

Objection objection_to_direct(std::string_view url, Environment environment) {
  const std::string host = plain_host_of(url);
  if (host.ends_with(".onion")) return {.cause = fmt::format("{} needs Tor as the proxy", host)};
  if (is_loopback_host(host) || variable_called("no_proxy", environment).value == "*") return {};
  for (const std::string_view scheme : kProxySchemes) {
    const Variable proxy = variable_called(fmt::format("{}_proxy", scheme), environment);
    if (!proxy.value.empty()) return {true, fmt::format("it would go around the proxy that {} names", proxy.name)};
  }
  return {};
}

}  // namespace driftway
