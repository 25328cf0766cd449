#include "http/client/egress.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <map>

#include "base/error.h"
#include "http/client/direct.h"
#include "http/client/url_text.h"

namespace driftway {
namespace {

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
  std::vector<std::string_view> schemes{scheme};
  schemes.insert(schemes.end(), kProxySchemes.begin(), kProxySchemes.end());
  for (const std::string_view each : schemes) {
    const auto [name, value] = variable_called(fmt::format("{}_proxy", each), own_environment());
    if (value.empty()) continue;
    const std::string_view usual_scheme = each == "socks" ? "socks5" : each.starts_with("socks") ? each : "http";
    return checked_proxy(value, usual_scheme, fmt::format("the proxy that {} names", name));
  }
  return {};
}

}  // namespace

Egress::Egress(const EgressOptions& options, const std::vector<Url>& named)
    : exempts_loopback_(options.proxy.empty()),
      ca_file_(options.ca_file.empty() ? variable_called("ssl_cert_file", own_environment()).value : options.ca_file) {
  if (!options.proxy.empty()) {
    for_http_ = for_https_ = checked_proxy(options.proxy, "socks5", "the proxy");
    return;
  }
  for_http_ = proxy_in_environment("http");
  for_https_ = proxy_in_environment("https");
  const auto onion = std::ranges::find_if(named, [](const Url& url) { return names_onion(url.with_secret()); });
  if (onion == named.end()) {
    exempt_hosts_ = variable_called("no_proxy", own_environment()).value;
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
