#pragma once

#include <sstream>
#include <string>
#include <utility>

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

// Continues lines under the end of `lead`.
inline std::string wrapped(std::string lead, const std::string& sentence) {
  constexpr std::size_t kColumns = 100;
  const std::string indent(lead.size(), ' ');
  std::string text;
  std::string line = std::move(lead);
  std::istringstream stream(sentence);
  for (std::string word; stream >> word;) {
    if (line.size() + 1 + word.size() > kColumns) text += std::exchange(line, indent) + "\n";
    line += " " + word;
  }
  return text + line + "\n";
}

}  // namespace driftway
