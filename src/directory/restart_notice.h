// A restart's record as people pass it around: a short text file, with the signatures of those who ask for it.
#pragma once

#include <map>

#include "log/context.h"
#include "log/restart.h"

namespace driftway {

// A maintainer publishes it beside the directory, under that name with this added.
inline constexpr const char* kRestartSuffix = ".restart";

class RestartNotice {
 public:
  static constexpr std::size_t kLargestBytes = 16 << 10;

  RestartNotice(const NetworkId& network, RestartRecord record) : network_(network), record_(std::move(record)) {}

  // Throws Error, naming the file, unless it is a well-formed record of that network, and every signature is genuine.
  static RestartNotice parse(std::string_view text, std::string_view name, const NetworkId& network,
                             std::uint32_t term_epochs);
  static bool looks_like_one(std::string_view text);  // Of any network.
  std::string text() const;

  const RestartRecord& record() const { return record_; }
  void sign(const SecretKey& key);
  bool is_signed_by(const PublicKey& key) const { return signatures_.contains(key); }
  std::size_t signers() const { return signatures_.size(); }

 private:
  Scope scope() const;

  NetworkId network_;
  RestartRecord record_;
  std::map<PublicKey, Signature> signatures_;
};

// How many of `maintainers` have signed the record, in any of the notices. A maintainer whose directory is not signed
// has no key, and signs nothing.
std::size_t maintainers_behind(const RestartRecord& record, std::span<const RestartNotice> notices,
                               std::span<const std::optional<PublicKey>> maintainers);

// The newest record for that stall that most of them have signed.
std::optional<RestartRecord> signed_by_most(std::span<const RestartNotice> notices,
                                            std::span<const std::optional<PublicKey>> maintainers, Epoch stalled);

}  // namespace driftway
