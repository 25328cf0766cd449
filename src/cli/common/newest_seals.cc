#include "cli/common/newest_seals.h"

#include <thread>

#include "base/parallel.h"
#include "client/client.h"
#include "http/client/transfer.h"
#include "http/message.h"

namespace driftway {
namespace {

constexpr std::size_t kMostSealSearchesAtOnce = 256;
constexpr Seconds kSealSourcePatience{10};
constexpr Seconds kLongestSealSearch{60};
constexpr std::size_t kLargestSealFileBytes = 4 << 20;  // A page of the largest committees' handovers fits.
constexpr Budget kSealFileBudget{1 << 20};              // Hundreds may be decoded at once.

class SealSearch {
 public:
  SealSearch(const Egress& egress, std::string source, client::Checkpoint trusted)
      : trusted_(std::move(trusted)), found_{std::move(source)}, transfer_(egress, kSealSourcePatience) {}

  // What a source has proven stands, whatever it does afterwards.
  NewestSeal run() && {
    try {
      take_last_complete();
      take_later_seals();
    } catch (const Error& cause) {
      found_.problem = cause.what();
    }
    return std::move(found_);
  }

 private:
  std::optional<std::string> get(const std::string& path) {
    for (;;) {
      transfer_.prepare(found_.source, path, deadline_,
                        std::min(kLargestSealFileBytes, client::largest_bytes_of(path)));
      const long status = transfer_.status(transfer_.perform());
      if (status == std::to_underlying(HttpStatus::kOk)) return std::move(transfer_.body());
      found_.problem = transfer_.cause();
      const std::optional<Seconds> pause = transfer_.retry_after();
      if (!pause || HttpTransfer::Clock::now() + *pause >= deadline_) return std::nullopt;
      std::this_thread::sleep_for(*pause);
    }
  }

  Bytes required(const std::string& path) {
    const std::optional<std::string> file = get(path);
    if (!file) throw Invalid("{}", found_.problem);
    return {file->begin(), file->end()};
  }

  void take(const auto& seal) {
    const Statement& statement = seal.statement;
    require(statement.network == trusted_.network, "it serves another network");
    if (statement.epoch < (found_.sealed ? found_.sealed->epoch : trusted_.term_start)) return;
    client::follow_to(trusted_, statement.epoch, std::bind_front(&SealSearch::required, this));
    seal.check(trusted_.network, trusted_.committee);
    found_.sealed = statement;
    if (statement.complete) found_.last_verdict_at = statement.closed_at;
    found_.committee = committee_hash(trusted_.committee);
  }

  // Returns whether the source has that file.
  bool take_seal(const auto& epoch) {
    const auto file = get(fmt::format("/v1/epochs/{}/seal", epoch));
    if (file) take(decode<Seal>(bytes_of(*file)));
    return file.has_value();
  }

  // A static mirror has only the clients' files.
  void take_last_complete() {
    if (take_seal("held") || take_seal("latest")) return;
    if (const auto file = get("/v1/epochs/latest/refresh/1")) {
      take(decode_within<client::RefreshFile>(kSealFileBudget, bytes_of(*file)).seal);
    }
  }

  // Those of incomplete epochs, and of no orphan. Old epochs are rationed, so it takes growing steps.
  void take_later_seals() {
    const auto index = get("/v1/restarts/index");
    const Gaps gaps = index ? decode<Gaps>(bytes_of(*index)) : Gaps{};
    for (std::uint32_t step = 1; step != 0;) {
      const Epoch next = gaps.after((found_.sealed ? found_.sealed->epoch : trusted_.term_start - 1) + step - 1);
      step = take_seal(next.value) && found_.sealed && found_.sealed->epoch == next ? step * 2 : step / 2;
    }
  }

  client::Checkpoint trusted_;
  NewestSeal found_;
  HttpTransfer transfer_;
  HttpTransfer::Clock::time_point deadline_ = HttpTransfer::Clock::now() + kLongestSealSearch;
};

}  // namespace

std::vector<NewestSeal> newest_seals(const Egress& egress, std::span<const std::string> sources,
                                     const client::Checkpoint& trusted) {
  std::vector<NewestSeal> found(sources.size());
  in_parallel(sources.size(), kMostSealSearchesAtOnce,
              [&](std::size_t each) { found[each] = SealSearch(egress, sources[each], trusted).run(); });
  return found;
}

}  // namespace driftway
