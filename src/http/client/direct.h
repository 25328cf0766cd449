// The signs that a request must not go out directly, for Egress and for the libraries that have no proxy of their own.
#pragma once

#include <array>
#include <span>
#include <string>

namespace driftway {

// Each names a proxy as NAME_proxy. Other programs have such variables of their own, as RSYNC_PROXY is.
inline constexpr std::array<std::string_view, 9> kProxySchemes{"all",     "https",  "http",    "socks", "socks5",
                                                               "socks5h", "socks4", "socks4a", "ftp"};

using Environment = std::span<const char* const>;  // Each is NAME=VALUE.
Environment own_environment();

struct Variable {
  std::string name;
  std::string value;  // Empty if it is not set.
};
Variable variable_called(std::string_view name, Environment environment);  // In any case, and lower case comes first.

struct Objection {
  bool is_to_any_host = false;  // But loopback.
  std::string cause;            // Empty if there is none.
};

// To sending `url` without a proxy. It honours no_proxy only as "*".
Objection objection_to_direct(std::string_view url, Environment environment);

}  // namespace driftway
