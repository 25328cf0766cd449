#include "files/tor_consensus.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <charconv>
#include <ranges>

#include "base/loopback.h"
#include "base/number_text.h"
#include "base/quoted_text.h"
#include "files/content.h"
#include "files/tor_words.h"

namespace driftway {
namespace {

constexpr std::size_t kIdentityBytes = 20;
constexpr std::size_t kLongestTorLineBytes = 64 << 10;
constexpr std::size_t kLargestSignaturesBytes = 256 << 10;
constexpr std::size_t kMostRouters = 250'000;
constexpr std::size_t kMostFlags = 12 * kMostRouters;  // Of all routers together.

bool is_plain(std::string_view word) {
  return std::ranges::all_of(word, [](unsigned char letter) { return letter < 0x80 && std::isalnum(letter) != 0; });
}

bool is_nickname(std::string_view text) {
  constexpr std::size_t kLongestNickname = 19;
  const TorWords words = tor_words_of(text);
  return words.size() == 1 && words[0].size() <= kLongestNickname && is_plain(words[0]);
}

std::string plain_word(std::string_view word) {
  if (is_plain(word)) return std::string(word);
  throw Invalid("{} has more than letters and digits", quoted_text(word));
}

std::vector<std::string> flags_in(const TorWords& words) {
  std::vector<std::string> flags;
  for (const std::string_view flag : std::span(words).subspan(1)) flags.push_back(plain_word(flag));
  return flags;
}

std::string fingerprint_of(std::string_view base64) {
  const Bytes identity = from_tor_base64(base64);
  require(identity.size() == kIdentityBytes, "the identity is not 20 bytes in base64");
  return boost::to_upper_copy(to_hex(identity), std::locale::classic());
}

class ConsensusReader {
 public:
  // Throws Invalid. Like Tor, it passes over lines and arguments that it does not know.
  void take(const TorWords& words) {
    const std::string_view keyword = words.front();
    if (part_ == Part::kStart) return take_first(words);
    require(keyword != "network-status-version", "a second document starts here");
    ends_signed_ = part_ == Part::kFooter && words == TorWords{"-----END", "SIGNATURE-----"};
    if (keyword == "directory-signature" && first_signature_.empty()) first_signature_ = keyword;
    if (keyword == "directory-footer" || keyword == "directory-signature") {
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
  bool skip_router(const TorWords& words) {
    if (part_ != Part::kRouter || words.front() == "network-status-version") return false;
    consensus.routers.pop_back();
    part_ = Part::kSkippedRouter;
    return true;
  }

  bool is_overfull() const {
    return consensus.routers.size() + consensus.skipped.size() > kMostRouters || flags_ > kMostFlags;
  }

  void finish(std::string_view text) const {
    require(part_ != Part::kStart, "it is empty");
    require(ends_signed_ && !first_signature_.empty(),
            "it does not end with a whole signature, so it is cut short; get it again");
    require(std::cmp_less_equal(text.end() - first_signature_.begin(), kLargestSignaturesBytes),
            "its signatures are longer than any consensus has");
    require(is_consensus_, "it has no line \"vote-status consensus\"");
    require(consensus.valid_after != WallTime{} && consensus.valid_until != WallTime{},
            "it does not say when it is valid");
  }

  // After `finish`. The reader has taken nothing from outside what the signatures cover.
  SignedConsensus signed_parts(std::string_view text) const {
    const auto is_on_the_internet = [](const TorRouter& router) { return has_public_address(router.addresses); };
    return {{start_, first_signature_.end() + 1},
            {first_signature_.begin(), text.end()},
            consensus.valid_until,
            std::ranges::none_of(consensus.routers, is_on_the_internet)};
  }

  TorConsensus consensus;

 private:
  enum class Part : std::uint8_t { kStart, kHeader, kRouter, kSkippedRouter, kFooter };

  void take_first(const TorWords& words) {
    if (words.front().starts_with('@')) return;  // An annotation, as Tor's archives have.
    const bool has_flavour = words.size() > 2;
    is_microdesc_ = has_flavour && words[2] == "microdesc";
    require(words.size() >= 2 && words[0] == "network-status-version" && words[1] == "3" &&
                (!has_flavour || is_microdesc_ || words[2] == "ns"),
            "this is not a Tor consensus, which starts with \"network-status-version 3\"");
    part_ = Part::kHeader;
    start_ = words[0].data();
  }

  void take_header(const TorWords& words) {
    if (words[0] == "vote-status") is_consensus_ = words.back() == "consensus";
    if (words[0] == "valid-after") consensus.valid_after = tor_time_in(words);
    if (words[0] == "valid-until") consensus.valid_until = tor_time_in(words);
    if (words[0] == "known-flags") consensus.known_flags = flags_in(words);
  }

  // r NICKNAME IDENTITY [DIGEST] DATE TIME IP ORPORT DIRPORT
  void take_router(const TorWords& words, TorRouter& router) const {
    const std::size_t ip = is_microdesc_ ? 5 : 6;
    require(words.size() > ip + 2, "the router's line is too short");
    router.nickname = plain_word(words[1]);
    router.fingerprint = fingerprint_of(words[2]);
    router.addresses = parse_addresses(words[ip]);
    require(router.addresses.ipv4.has_value(), "the router's address is not IPv4");
    router.ipv4_port = parse_number<std::uint16_t>(words[ip + 1]).value_or(0);
  }

  void take_detail(const TorWords& words, TorRouter& router) {
    if (words[0] == "s") {
      flags_ += words.size() - 1;
      router.flags = flags_in(words);
    }
    if (words[0] == "a" && words.size() > 1 && !router.addresses.ipv6) {
      if (const auto [ip, port] = parse_endpoint(words[1]); family_of(ip) == kIpv6) {
        router.addresses.ipv6 = std::get<Ipv6>(ip);
        router.ipv6_port = port;
      }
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
  const char* start_ = nullptr;
  std::string_view first_signature_;  // Its keyword.
  std::size_t flags_ = 0;
  bool is_microdesc_ = false;
  bool is_consensus_ = false;
  bool ends_signed_ = false;
};

ConsensusReader read_through(std::string_view text, std::string_view name) {
  if (text.contains('\r') && !text.contains('\n')) {
    throw Error("{}: its lines end in carriage returns alone; use the file as Tor wrote it", name);
  }
  ConsensusReader reader;
  std::size_t number = 0;
  for (const auto line : std::views::split(text, '\n')) {
    ++number;
    if (line.size() > kLongestTorLineBytes || reader.is_overfull()) {
      throw Error("{}, line {}: no consensus has so long a line, or so many routers or flags", name, number);
    }
    const TorWords words = tor_words_of({line.begin(), line.end()});
    try {
      if (!words.empty()) reader.take(words);
    } catch (const Invalid& cause) {
      const std::string problem = fmt::format("{}, line {}: {}", name, number, cause.what());
      if (!reader.skip_router(words)) throw Error("{}", problem);
      reader.consensus.skipped.push_back(problem);
    }
  }
  try {
    reader.finish(text);
  } catch (const Invalid& cause) {
    throw Error("{}: {}", name, cause.what());
  }
  return reader;
}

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

TorConsensus parse_unchecked_tor_consensus(std::string_view text, std::string_view name) {
  return read_through(text, name).consensus;
}

TorConsensus parse_tor_consensus(std::string_view content, const std::filesystem::path& path) {
  const std::string_view text = as_text(content, path.string());
  ConsensusReader reader = read_through(text, path.string());
  reader.consensus.is_unchecked = !check_tor_signatures(reader.signed_parts(text), path);
  return std::move(reader.consensus);
}

}  // namespace driftway
