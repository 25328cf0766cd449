#include "files/tor_words.h"

#include <sodium.h>

#include "base/error.h"
#include "files/utc_time.h"

namespace driftway {

TorWords tor_words_of(std::string_view line) {
  constexpr std::string_view kSpaces = " \t\r";
  TorWords words;
  for (std::size_t start = line.find_first_not_of(kSpaces); start != std::string_view::npos;) {
    const std::size_t end = line.find_first_of(kSpaces, start);
    words.push_back(line.substr(start, end - start));
    start = line.find_first_not_of(kSpaces, end);
  }
  return words;
}

WallTime tor_time_in(const TorWords& words) {
  require(words.size() >= 3, "it lacks a date or a time");
  return parse_utc(fmt::format("{}T{}Z", words[1], words[2]));
}

Bytes from_tor_base64(std::string_view base64) {
  Bytes bytes(base64.size() + 1);
  std::size_t size = 0;
  const int failed = sodium_base642bin(bytes.data(), bytes.size(), base64.data(), base64.size(), "=", &size, nullptr,
                                       sodium_base64_VARIANT_ORIGINAL_NO_PADDING);
  bytes.resize(failed == 0 ? size : 0);
  return bytes;
}

}  // namespace driftway
