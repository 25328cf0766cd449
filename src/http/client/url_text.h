// The parts of URLs.
#pragma once

#include <string>

namespace driftway {

// For the values of a query, in which a plus sign stands for a space.
std::string url_escaped(std::string_view text);
std::string url_unescaped(std::string_view text);

// In lower case, as libcurl reads `url`, which may also be HOST:PORT. Empty if it is malformed.
std::string scheme_of(const std::string& url);
std::string host_of(const std::string& url);
std::string port_of(const std::string& url);  // Its scheme's, if it names none.
bool names_loopback(const std::string& url);

std::string with_host(const std::string& url, const char* host);  // Of a URL that is well formed.
bool has_path(const std::string& url);
bool names_onion(const std::string& url);

}  // namespace driftway
