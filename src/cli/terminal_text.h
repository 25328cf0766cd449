#pragma once

#include <string>

namespace driftway {

// The text may come from a stranger's node, and goes to a terminal. Takes out ASCII's controls and Unicode's.
inline std::string without_controls(std::string text) {
  for (std::size_t at = 0; at < text.size(); ++at) {
    const auto byte = static_cast<unsigned char>(text[at]);
    if ((byte < ' ' && byte != '\n') || byte == 0x7f) text[at] = '?';
    if (byte == 0xc2 && static_cast<unsigned char>(text[at + 1]) < 0xa0) text.replace(at, 2, "?");
  }
  return text;
}

}  // namespace driftway
