#include "files/tor_consensus.h"

#include <sodium.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <charconv>
#include <ranges>

#include "base/quoted_text.h"
#include "files/content.h"
#include "files/utc_time.h"

namespace driftway {
namespace {

using Words = std::vector<std::string_view>;

constexpr std::size_t kIdentityBytes = 20;
constexpr std::string_view kSpaces = " \t\r";

Words words_of(std::string_view line) {
  Words words;
  for (std::size_t start = line.find_first_not_of(kSpaces); start != std::string_view::npos;) {
    const std::size_t end = line.find_first_of(kSpaces, start);
    words.push_back(line.substr(start, end - start));
    start = line.find_first_not_of(kSpaces, end);
  }
  return words;
}

bool is_plain(std::string_view word) {
  return std::ranges::all_of(word, [](unsigned char letter) { return letter < 0x80 && std::isalnum(letter) != 0; });
}

bool is_nickname(std::string_view text) {
  constexpr std::size_t kLongestNickname = 19;
  const Words words = words_of(text);
  return words.size() == 1 && words[0].size() <= kLongestNickname && is_plain(words[0]);
}

std::string plain_word(std::string_view word) {
  if (is_plain(word)) return std::string(word);
  throw Invalid("{} has more than letters and digits", quoted_text(word));
}

std::vector<std::string> flags_in(const Words& words) {
  std::vector<std::string> flags;
  for (const std::string_view flag : std::span(words).subspan(1)) flags.push_back(plain_word(flag));
  return flags;
}

std::string fingerprint_of(std::string_view base64) {
  std::array<std::uint8_t, kIdentityBytes> identity{};
  std::size_t size = 0;
  const int failed = sodium_base642bin(identity.data(), identity.size(), base64.data(), base64.size(), "=", &size,
                                       nullptr, sodium_base64_VARIANT_ORIGINAL_NO_PADDING);
  require(failed == 0 && size == identity.size(), "the identity is not 20 bytes in base64");
  return boost::to_upper_copy(to_hex(identity), std::locale::classic());
}

WallTime time_in(const Words& words) {
  require(words.size() >= 3, "it lacks a date or a time");
  return parse_utc(fmt::format("{}T{}Z", words[1], words[2]));
}

class ConsensusReader {
 public:
  // Throws Invalid. Like Tor, it passes over lines and arguments that it does not know.
  void take(const Words& words) {
    const std::string_view keyword = words.front();
    if (part_ == Part::kStart) return take_first(words);
    require(keyword != "network-status-version", "a second document starts here");
    ends_signed_ = part_ == Part::kFooter && words == Words{"-----END", "SIGNATURE-----"};
    if (keyword == "directory-footer") {
      part_ = Part::kFooter;
    } else if (keyword == "r") {
      require(part_ != Part::kFooter, "a router follows the footer");
      part_ = Part::kRouter;
      consensus.routers.emplace_back();
      take_router(words, consensus.routers.back());
    } else if (part_ == Part::kHeader) {
      take_header(words);
    } else if (part_ == Part::kRouter) {
      take_detail(words, consensus.routers.back());
    }
  }

  // After `take` has thrown: leaves out the router whose line that was, if it was one's.
  bool skip_router(const Words& words) {
    if (part_ != Part::kRouter || words.front() == "network-status-version") return false;
    consensus.routers.pop_back();
    part_ = Part::kSkippedRouter;
    return true;
  }

  void finish() const {
    require(part_ != Part::kStart, "it is empty");
    require(ends_signed_, "it does not end with a whole signature, so it is cut short; get it again");
    require(is_consensus_, "it has no line \"vote-status consensus\"");
    require(consensus.valid_after != WallTime{} && consensus.valid_until != WallTime{},
            "it does not say when it is valid");
  }

  TorConsensus consensus;

 private:
  enum class Part : std::uint8_t { kStart, kHeader, kRouter, kSkippedRouter, kFooter };

  void take_first(const Words& words) {
    if (words.front().starts_with('@')) return;  // An annotation, as Tor's archives have.
    const bool has_flavour = words.size() > 2;
    is_microdesc_ = has_flavour && words[2] == "microdesc";
    require(words.size() >= 2 && words[0] == "network-status-version" && words[1] == "3" &&
                (!has_flavour || is_microdesc_ || words[2] == "ns"),
            "this is not a Tor consensus, which starts with \"network-status-version 3\"");
    part_ = Part::kHeader;
  }

  void take_header(const Words& words) {
    if (words[0] == "vote-status") is_consensus_ = words.back() == "consensus";
    if (words[0] == "valid-after") consensus.valid_after = time_in(words);
    if (words[0] == "valid-until") consensus.valid_until = time_in(words);
    if (words[0] == "known-flags") consensus.known_flags = flags_in(words);
  }

  // r NICKNAME IDENTITY [DIGEST] DATE TIME IP ORPORT DIRPORT
  void take_router(const Words& words, TorRouter& router) const {
    const std::size_t ip = is_microdesc_ ? 5 : 6;
    require(words.size() > ip + 2, "the router's line is too short");
    router.nickname = plain_word(words[1]);
    router.fingerprint = fingerprint_of(words[2]);
    router.addresses = parse_addresses(words[ip]);
    require(router.addresses.ipv4.has_value(), "the router's address is not IPv4");
  }

  static void take_detail(const Words& words, TorRouter& router) {
    if (words[0] == "s") router.flags = flags_in(words);
    if (words[0] == "a" && words.size() > 1 && !router.addresses.ipv6) {
      if (const IpAddress ip = parse_endpoint(words[1]).ip; family_of(ip) == kIpv6)
        router.addresses.ipv6 = std::get<Ipv6>(ip);
    }
    if (words[0] != "w") return;
    constexpr std::string_view kBandwidth = "Bandwidth=";
    for (const std::string_view word : words) {
      if (!word.starts_with(kBandwidth)) continue;
      const auto [end, error] = std::from_chars(word.begin() + kBandwidth.size(), word.end(), router.bandwidth);
      require(error == std::errc{} && end == word.end(), "the bandwidth is not a whole number");
    }
  }

  Part part_ = Part::kStart;
  bool is_microdesc_ = false;
  bool is_consensus_ = false;
  bool ends_signed_ = false;
};

}  // namespace

std::optional<std::string> tor_fingerprint(std::string_view text) {
  constexpr std::size_t kDigits = 40;
  if (text.starts_with('$')) text.remove_prefix(1);
  const std::size_t mark = text.find_first_of("~=");
  if (mark != std::string_view::npos && !is_nickname(text.substr(mark + 1))) return std::nullopt;
  std::string digits(text.substr(0, mark));
  std::erase(digits, ' ');
  boost::to_upper(digits, std::locale::classic());
  if (digits.size() != kDigits || digits.find_first_not_of("0123456789ABCDEF") != std::string::npos)
    return std::nullopt;
  return digits;
}

TorConsensus parse_tor_consensus(std::string_view text, std::string_view name) {
  if (text.contains('\r') && !text.contains('\n')) {
    throw Error("{}: its lines end in carriage returns alone; use the file as Tor wrote it", name);
  }
  ConsensusReader reader;
  std::size_t number = 0;
  for (const auto line : std::views::split(text, '\n')) {
    ++number;
    const Words words = words_of({line.begin(), line.end()});
    try {
      if (!words.empty()) reader.take(words);
    } catch (const Invalid& cause) {
      const std::string problem = fmt::format("{}, line {}: {}", name, number, cause.what());
      if (!reader.skip_router(words)) throw Error("{}", problem);
      reader.consensus.skipped.push_back(problem);
    }
  }
  try {
    reader.finish();
  } catch (const Invalid& cause) {
    throw Error("{}: {}", name, cause.what());
  }
  return std::move(reader.consensus);
}

TorConsensus read_tor_consensus(const std::filesystem::path& path) {
  return parse_tor_consensus(read_text_file(path), path.string());
}

}  // namespace driftway
