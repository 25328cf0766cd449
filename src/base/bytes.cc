#include "base/bytes.h"

#include <sodium.h>

namespace driftway {

std::string to_hex(ByteView bytes) {
  std::string hex(2 * bytes.size(), '\0');
  sodium_bin2hex(hex.data(), hex.size() + 1, bytes.data(), bytes.size());
  return hex;
}

Bytes from_hex(std::string_view hex) {
  Bytes bytes(hex.size() / 2);
  require(hex.empty() || (hex.size() % 2 == 0 && sodium_hex2bin(bytes.data(), bytes.size(), hex.data(), hex.size(),
                                                                nullptr, nullptr, nullptr) == 0),
          "expected pairs of hex digits");
  return bytes;
}

}  // namespace driftway
