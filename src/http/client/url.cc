#include "http/client/url.h"

namespace driftway {

// Not by libcurl's parser: a password with a bare '/', '#' or '@' makes a malformed URL, and is still a password.
std::string Url::shown() const {
  const std::size_t at = text_.rfind('@');
  if (at == std::string::npos) return text_;
  const std::size_t colon = text_.find(':');
  const bool has_scheme = colon < at && text_.compare(colon, 3, "://") == 0;
  return fmt::format("{}***{}", text_.substr(0, has_scheme ? colon + 3 : 0), text_.substr(at));
}

}  // namespace driftway
