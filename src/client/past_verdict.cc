#include "client/past_verdict.h"

namespace driftway::client {

std::optional<Verdict> past_verdict(Checkpoint& trusted, Epoch epoch, const Source& source, WallTime now) {
  trusted.check_age(now);
  follow_to(trusted, epoch, source);
  const auto seal = decode<Seal>(source(fmt::format("/v1/epochs/{}/seal", epoch.value)));
  require(seal.statement.epoch == epoch, "its seal is of another epoch");
  seal.check(trusted.network, trusted.committee);
  if (!seal.statement.complete) return std::nullopt;
  const Bytes verdict = source(fmt::format("/v1/epochs/{}/verdict", epoch.value));
  require(verdict_hash(verdict) == seal.statement.verdict, "its verdict is not the one that was sealed");
  return decode<Verdict>(verdict);
}

}  // namespace driftway::client
