// The parts of URLs.
#pragma once

#include <string>

namespace driftway {

// Percent-encoding, for ids. A plus sign is only a plus sign.
std::string url_escaped(std::string_view text);
std::string url_unescaped(std::string_view text);

// In lower case, as libcurl reads `url`, which may also be HOST:PORT. Empty if it is malformed.
std::string scheme_of(const std::string& url);
std::string host_of(const std::string& url);
std::string port_of(const std::string& url);  // Its scheme's, if it names none.
bool names_loopback(const std::string& url);

bool has_path(const std::string& url);
bool names_onion(const std::string& url);

// A bare HOST:PORT is SOCKS5. Every kind of SOCKS becomes the one in which the proxy resolves names, and not this
// machine.
std::string proxy_url(const std::string& proxy);
bool is_socks(std::string_view proxy);                        // By its scheme.
std::string proxy_in_environment(const std::string& scheme);  // The one that libcurl would take, or empty.

}  // namespace driftway
