#include "roster/trusted_committee.h"

#include <fmt/chrono.h>

#include <charconv>

#include "base/calendar.h"

namespace driftway {

void TrustedCommittee::check(const Digest& found) const {
  if (found == hash) return;
  throw Error(
      "this node's log has another committee in epoch {} than `checkpoint` names. Either that setting is wrong, or a "
      "peer has fed the node a forged log: then move its data folder away, and start it with --recover",
      epoch.value);
}

std::string to_string(const TrustedCommittee& trusted) {
  std::string text = fmt::format("{}:{}", trusted.epoch.value, to_hex(trusted.hash));
  if (!trusted.in_office_at) return text;
  return fmt::format("{} {:%F}", text, utc_fields(*trusted.in_office_at));
}

TrustedCommittee parse_trusted_committee(std::string_view text) {
  Epoch epoch;
  const auto [colon, failure] = std::from_chars(text.begin(), text.end(), epoch.value);
  require(failure == std::errc{} && colon != text.end() && *colon == ':',
          "expected EPOCH:HASH, as a running node prints it once a term");
  return {epoch, from_hex<Digest>({colon + 1, text.end()})};
}

}  // namespace driftway
