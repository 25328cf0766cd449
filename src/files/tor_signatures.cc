#include "files/tor_signatures.h"

#include <boost/algorithm/string.hpp>
#include <map>
#include <ranges>
#include <set>

#include "base/quoted_text.h"
#include "files/content.h"
#include "files/tor_consensus.h"
#include "files/tor_key.h"
#include "files/tor_words.h"

namespace driftway {
namespace {

constexpr std::size_t kLargestCertificatesBytes = 1 << 20;  // Some 400 certificates.

// The `v3ident` of each, as Tor 0.4.9.11 has them.
constexpr std::array kPublicAuthorities{
    "F533C81CEF0BC0267857C99B2F471ADF249FA232",  // moria1
    "2F3DF9CA0E5D36F2685A2DA67184EB8DCB8CBA8C",  // tor26
    "E8A9C45EDE6D711294FADF8E7951F4DE6CA56B58",  // dizum
    "ED03BB616EB2F60BEC80151114BB25CEF515B226",  // gabelmoo
    "0232AF901C31A04EE9848595AF9BB7620D4C5B2E",  // dannenberg
    "49015F787433103580E3B66A1707A00E60F2D15B",  // maatuska
    "23D15D965BC35114467363C165C4F724B64B4F66",  // longclaw
    "27102BC123E7AF1D4741AE047E160C91ADC76B21",  // bastet
    "70849B868D606BAECFB6128C5E3D782029AA394F",  // faravahar
};

std::set<std::string> named_authorities() {
  const char* setting = secure_getenv(kTorAuthoritiesVariable);
  if (setting == nullptr || *setting == '\0') return {};
  std::vector<std::string> items;
  std::set<std::string> authorities;
  for (const std::string& item : boost::split(items, setting, [](char each) { return each == ','; })) {
    const std::optional<std::string> identity = tor_fingerprint(item);
    if (!identity) throw Error("{}: {} is not a v3ident of 40 hex digits", kTorAuthoritiesVariable, quoted_text(item));
    authorities.insert(*identity);
  }
  return authorities;
}

// A line that starts with a keyword, and the key or signature that may follow it.
struct Item {
  TorWords words;
  const char* line_end = nullptr;  // After its line feed.
  std::string base64;

  Bytes object() const { return from_tor_base64(base64); }
};

std::vector<Item> items_of(std::string_view text) {
  std::vector<Item> items;
  bool is_in_object = false;
  for (const auto line : std::views::split(text, '\n')) {
    TorWords words = tor_words_of({line.begin(), line.end()});
    if (words.empty()) continue;
    if (words[0] == "-----BEGIN" || words[0] == "-----END") {
      is_in_object = words[0] == "-----BEGIN" && !items.empty();
    } else if (is_in_object) {
      items.back().base64 += words[0];
    } else {
      items.push_back({std::move(words), line.end() == text.end() ? text.end() : line.end() + 1});
    }
  }
  return items;
}

std::string with_line_feeds(std::string_view text) { return boost::replace_all_copy(std::string(text), "\r\n", "\n"); }

// By authority. A certificate that is damaged, forged or expired at `time` is as good as missing.
// `time` is the consensus's end, so that a stolen key that has expired gains nothing from an early start.
std::multimap<std::string, TorKey> signing_keys_in(std::string_view certificates, WallTime time) {
  std::multimap<std::string, TorKey> keys;
  std::map<std::string_view, Item> fields;
  for (const Item& item : items_of(certificates)) {
    if (item.words[0] == "dir-key-certificate-version") fields.clear();
    fields.emplace(item.words[0], item);
    if (item.words[0] != "dir-key-certification") continue;
    const auto field = [&](std::string_view keyword) -> const Item& {
      require(fields.contains(keyword), "the certificate is not whole");
      return fields.at(keyword);
    };
    try {
      const TorKey identity(field("dir-identity-key").object());
      const TorKey signing(field("dir-signing-key").object());
      const std::string covered =
          with_line_feeds({field("dir-key-certificate-version").words[0].begin(), item.line_end});
      const Bytes identity_hash = tor_digest("sha1", field("dir-identity-key").object());
      if (signing.has_signed(identity_hash, field("dir-key-crosscert").object()) &&
          identity.has_signed(tor_digest("sha1", bytes_of(covered)), item.object()) &&
          time <= tor_time_in(field("dir-key-expires").words)) {
        keys.emplace(identity.fingerprint(), signing);
      }
    } catch (const Invalid&) {
      continue;
    }
  }
  return keys;
}

}  // namespace

std::filesystem::path tor_certificates_of(const std::filesystem::path& consensus) {
  std::error_code unresolved;
  const std::filesystem::path target = std::filesystem::canonical(consensus, unresolved);
  return (unresolved ? consensus : target).parent_path() / "cached-certs";
}

bool check_tor_signatures(const SignedConsensus& consensus, const std::filesystem::path& path) {
  std::set<std::string> authorities = named_authorities();
  if (authorities.empty() && consensus.is_private) return false;
  const std::filesystem::path certificates = tor_certificates_of(path);
  std::multimap<std::string, TorKey> keys;
  try {
    keys = signing_keys_in(read_text_file(certificates, kLargestCertificatesBytes), consensus.valid_until);
  } catch (const Error& cause) {
    throw Error("{}: its signatures cannot be checked without Tor's cached-certs beside it: {}", path.string(),
                cause.what());
  }
  if (authorities.empty()) authorities = {kPublicAuthorities.begin(), kPublicAuthorities.end()};
  const std::string covered = with_line_feeds(consensus.covered);
  const std::map<std::string_view, Bytes> digests{{"sha1", tor_digest("sha1", bytes_of(covered))},
                                                  {"sha256", tor_digest("sha256", bytes_of(covered))}};
  std::set<std::string> named;
  std::set<std::string> signers;
  // directory-signature [ALGORITHM] IDENTITY SIGNING-KEY
  for (const Item& item : items_of(consensus.signatures)) {
    if (item.words[0] != "directory-signature" || item.words.size() < 3) continue;
    const bool has_algorithm = item.words.size() > 3;
    const auto digest = digests.find(has_algorithm ? item.words[1] : "sha1");
    const std::string identity(item.words[has_algorithm ? 2 : 1]);
    if (digest == digests.end() || !authorities.contains(identity)) continue;
    named.insert(identity);
    for (auto [key, end] = keys.equal_range(identity); key != end; ++key) {
      if (key->second.has_signed(digest->second, item.object())) signers.insert(identity);
    }
  }

  const auto are_most = [&](const std::set<std::string>& some) { return 2 * some.size() > authorities.size(); };
  if (are_most(signers)) return true;
  std::string cause = "it is forged, or was edited; use the file as Tor wrote it";
  if (!are_most(named)) {
    cause = fmt::format("if it is of a private network, list that one's authorities in {}", kTorAuthoritiesVariable);
  } else if (std::erase_if(named, [&](const std::string& each) { return !keys.contains(each); }); !are_most(named)) {
    cause = fmt::format("{} lacks their current certificates", certificates.string());
  }
  throw Error("{}: it has good signatures from {} of Tor's {} authorities, and needs over half: {}", path.string(),
              signers.size(), authorities.size(), cause);
}

}  // namespace driftway
