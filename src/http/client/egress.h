// The one place that decides how a request leaves this machine. Nothing can be sent without an Egress.
//
// Many users are at risk if a relay or a resolver sees them. So any sign that a proxy was meant counts for every
// request: the option, a proxy variable for any scheme and in any case, or an .onion among the addresses given.
#pragma once

#include <string>
#include <vector>

#include "http/client/url.h"

namespace driftway {

struct EgressOptions {
  std::string proxy;    // For everything, loopback too. If it is empty, the environment's variables apply.
  std::string ca_file;  // The authorities that HTTPS trusts. If it is empty, SSL_CERT_FILE's, or else the system's.
};

class Egress {
 public:
  struct Proxy {
    std::string url;        // Empty for none. If it is SOCKS, it is of a kind that resolves names itself.
    std::string chosen_by;  // For messages: "the proxy", or "the proxy that http_proxy names".

    bool is_socks() const { return url.starts_with("socks"); }
  };
  struct Way {
    Proxy proxy;
    std::string exempt_hosts;  // As in no_proxy.
    bool may_redirect = true;  // A redirect takes the same way, so not if its own would be another.

    bool is_surely_proxied() const { return !proxy.url.empty() && exempt_hosts.empty(); }
  };

  // `named` are all the addresses that the user gave. Reads the environment, once. Throws Error if the proxy is
  // malformed, or if there is none and one of them is an .onion.
  Egress(const EgressOptions& options, const std::vector<Url>& named);
  static Egress of_environment(const std::vector<Url>& named = {}) { return {{}, named}; }

  Way way_to(const Url& url) const;
  bool has_proxy() const { return !for_http_.url.empty(); }
  const std::string& ca_file() const { return ca_file_; }

  // For a `purpose` that only a connection from this machine can serve. Throws Error if that would go around a proxy.
  void require_direct(const Url& url, std::string_view purpose) const;

 private:
  Proxy for_http_;  // Both are set, or neither.
  Proxy for_https_;
  std::string exempt_hosts_;
  bool exempts_loopback_;
  std::string ca_file_;
};

}  // namespace driftway
