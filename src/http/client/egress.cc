#include "http/client/egress.h"

#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <map>

#include "base/error.h"
#include "http/client/url_text.h"

namespace driftway {
namespace {

struct Variable {
  std::string name;
  std::string value;
};

// It may be in any case, and lower case comes first. Its value is empty if it is not set.
Variable variable_called(std::string_view name) {
  Variable found;
  for (char** entry = environ; entry != nullptr && *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const std::string_view its_name = text.substr(0, text.find('='));
    if (!boost::iequals(its_name, name) || text.size() <= name.size() + 1 || its_name <= found.name) continue;
    found = {std::string(its_name), std::string(text.substr(name.size() + 1))};
  }
  // Under CGI, a stranger's header sets this one.
  return found.name == "HTTP_PROXY" && !variable_called("request_method").value.empty() ? Variable{} : found;
}

Egress::Proxy checked_proxy(const std::string& text, std::string_view usual_scheme, std::string chosen_by) {
  const std::map<std::string, std::string> schemes_used{
      {"http", "http"},       {"https", "https"},    {"socks", "socks4a"},  {"socks4", "socks4a"},
      {"socks4a", "socks4a"}, {"socks5", "socks5h"}, {"socks5h", "socks5h"}};
  const std::string url = text.contains("://") ? text : fmt::format("{}://{}", usual_scheme, text);
  const auto scheme = schemes_used.find(boost::to_lower_copy(url.substr(0, url.find("://"))));
  const std::string rest = url.substr(url.find("://"));
  if (scheme == schemes_used.end() || host_of("http" + rest).empty() || names_onion("http" + rest)) {
    throw Error("{}, {:?}, is not an address such as socks5h://127.0.0.1:9050 or http://127.0.0.1:8118", chosen_by,
                Url(text).shown());
  }
  return {scheme->second + rest, std::move(chosen_by)};
}

Egress::Proxy proxy_in_environment(std::string_view scheme) {
  for (const std::string_view each :
       std::initializer_list<std::string_view>{scheme, "all", "https", "http", "socks", "socks5", "socks4", "ftp"}) {
    const auto [name, value] = variable_called(fmt::format("{}_proxy", each));
    if (value.empty()) continue;
    const std::string_view usual_scheme = each == "socks" ? "socks5" : each.starts_with("socks") ? each : "http";
    return checked_proxy(value, usual_scheme, fmt::format("the proxy that {} names", name));
  }
  return {};
}

}  // namespace

Egress::Egress(const EgressOptions& options, const std::vector<Url>& named)
    : exempts_loopback_(options.proxy.empty()),
      ca_file_(options.ca_file.empty() ? variable_called("ssl_cert_file").value : options.ca_file) {
  if (!options.proxy.empty()) {
    for_http_ = for_https_ = checked_proxy(options.proxy, "socks5", "the proxy");
    return;
  }
  for_http_ = proxy_in_environment("http");
  for_https_ = proxy_in_environment("https");
  const auto onion = std::ranges::find_if(named, [](const Url& url) { return names_onion(url.with_secret()); });
  if (onion == named.end()) {
    exempt_hosts_ = variable_called("no_proxy").value;
  } else if (!has_proxy()) {
    throw Error("{} needs Tor as the proxy, such as socks5h://127.0.0.1:9050. Nothing was sent",
                host_of(onion->with_secret()));
  }
}

Egress::Way Egress::way_to(const Url& url) const {
  if (exempts_loopback_ && names_loopback(url.with_secret())) return {.may_redirect = false};
  if (!has_proxy() || exempt_hosts_ == "*") return {};
  const Proxy& proxy = scheme_of(url.with_secret()) == "https" ? for_https_ : for_http_;
  return {proxy, exempt_hosts_, proxy.url == for_https_.url};
}

void Egress::require_direct(const Url& url, std::string_view purpose) const {
  if (const Proxy proxy = way_to(url).proxy; !proxy.url.empty()) {
    throw Error("{} takes a direct connection, which would go around {}. To allow that, set no_proxy='*'", purpose,
                proxy.chosen_by);
  }
}

}  // namespace driftway
