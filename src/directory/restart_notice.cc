#include "directory/restart_notice.h"

#include <sstream>

#include "base/quoted_text.h"
#include "directory/majority.h"
#include "files/content.h"

namespace driftway {
namespace {

constexpr std::string_view kNoticeMark = "driftway-restart";

// Mail and editors may change any white space, and break a line there.
class NoticeWords {
 public:
  explicit NoticeWords(std::string_view text) : words_{std::string(text)} {}

  std::string next() {  // Empty at the end.
    std::string word;
    while (word.empty() && words_ >> word) word = without_invisibles(word);
    return word;
  }
  std::string after(std::string_view label) {
    const std::string found = next();
    if (found.empty()) throw Invalid("it ends before its {}", label);
    if (found != label) throw Invalid("it has {} in place of {:?}", quoted_text(found), label);
    return next();
  }

 private:
  std::istringstream words_;
};

}  // namespace

// No signature on a notice can pass for a relay's endorsement, even if one key serves for both.
Scope RestartNotice::scope() const {
  return {hash_of("restart notice", network_), Purpose::kEndorsement, record_.first_epoch()};
}

void RestartNotice::sign(const SecretKey& key) {
  signatures_[key.public_key()] = key.sign(scope(), encode(record_.hash()));
}

RestartNotice RestartNotice::parse(std::string_view text, std::string_view name, const NetworkId& network,
                                   std::uint32_t term_epochs) try {
  NoticeWords words(as_text(text, name));
  require(words.next() == kNoticeMark, "it does not begin with the word driftway-restart");
  require(words.next() == "1", "it is of a version that this program does not know");
  if (const auto its = from_hex<NetworkId>(words.after("network")); its != network) {
    throw Invalid("it is for network {}, and this is {}", to_hex(its), to_hex(network));
  }
  RestartNotice notice(network, decode<RestartRecord>(from_hex(words.after("record"))));
  notice.record_.check(term_epochs);
  require(from_hex<Digest>(words.after("hash")) == notice.record_.hash(), "its record has been altered");
  for (std::string label; !(label = words.next()).empty();) {
    if (label != "signed") throw Invalid("it has {} in place of a signature", quoted_text(label));
    const auto key = from_hex<PublicKey>(words.next());
    const auto signature = from_hex<Signature>(words.next());
    if (!verify(key, notice.scope(), encode(notice.record_.hash()), signature)) {
      throw Invalid("the signature of {} is wrong", to_hex(key));
    }
    notice.signatures_[key] = signature;
  }
  return notice;
} catch (const Invalid& cause) {
  throw Error("{} is no record of a restart: {}", name, cause.what());
}

bool RestartNotice::looks_like_one(std::string_view text) { return NoticeWords(text).next() == kNoticeMark; }

std::string RestartNotice::text() const {
  std::string text = fmt::format("{} 1\nnetwork {}\nrecord {}\nhash {}\n", kNoticeMark, to_hex(network_),
                                 to_hex(encode(record_)), to_hex(record_.hash()));
  for (const auto& [key, signature] : signatures_)
    text += fmt::format("signed {} {}\n", to_hex(key), to_hex(signature));
  return text;
}

std::size_t maintainers_behind(const RestartRecord& record, std::span<const RestartNotice> notices,
                               std::span<const std::optional<PublicKey>> maintainers) {
  return std::ranges::count_if(maintainers, [&](const std::optional<PublicKey>& key) {
    return key && std::ranges::any_of(notices, [&](const RestartNotice& notice) {
             return notice.record() == record && notice.is_signed_by(*key);
           });
  });
}

std::optional<RestartRecord> signed_by_most(std::span<const RestartNotice> notices,
                                            std::span<const std::optional<PublicKey>> maintainers, Epoch stalled) {
  std::optional<RestartRecord> newest;
  for (const RestartNotice& each : notices) {
    const RestartRecord& record = each.record();
    if (record.stalled_epoch() != stalled || (newest && newest->first_epoch() >= record.first_epoch())) continue;
    if (maintainers_behind(record, notices, maintainers) >= majority_of(maintainers.size())) newest = record;
  }
  return newest;
}

}  // namespace driftway
