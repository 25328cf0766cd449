#include "cli/common/newest_seals.h"

#include <thread>

#include "base/parallel.h"
#include "client/served_files.h"
#include "http/client/transfer.h"
#include "http/message.h"

namespace driftway {
namespace {

constexpr std::size_t kMostSealSearchesAtOnce = 256;
constexpr Seconds kSealSourcePatience{10};
constexpr Seconds kLongestSealSearch{60};
constexpr std::size_t kLargestSealFileBytes = 4 << 20;  // A page of the largest committees' handovers fits.

class SealSearch {
 public:
  SealSearch(const Egress& egress, std::string source, Term trusted)
      : term_(std::move(trusted)), found_{std::move(source)}, transfer_(egress, kSealSourcePatience) {}

  // What a source has proven stands, whatever it does afterwards.
  NewestSeal run() && {
    try {
      follow_handovers();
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
      transfer_.prepare(found_.source, path, deadline_, kLargestSealFileBytes);
      const long status = transfer_.status(transfer_.perform());
      if (status == std::to_underlying(HttpStatus::kOk)) return std::move(transfer_.body());
      found_.problem = transfer_.cause();
      const std::optional<Seconds> pause = transfer_.retry_after();
      if (!pause || HttpTransfer::Clock::now() + *pause >= deadline_) return std::nullopt;
      std::this_thread::sleep_for(*pause);
    }
  }

  Epoch first_unproven() const { return found_.sealed ? found_.sealed->epoch + 1 : term_.start; }

  void follow_handovers() {
    for (std::optional<Epoch> asked; asked != term_.start;) {
      asked = term_.start;
      follow_page(fmt::format("/v1/handovers?from={}", asked->value));
    }
  }

  // A static mirror ignores the query, and has each page as a file that is named for its first term.
  void follow_copied_handovers(Epoch up_to) {
    const std::uint64_t epochs_a_page = std::uint64_t{kHandoversAPage} * term_.epochs;
    for (std::optional<Epoch> asked; asked != term_.start && up_to >= term_.end();) {
      asked = term_.start;
      follow_page(fmt::format("/v1/handovers-from/{}", asked->value / epochs_a_page * epochs_a_page));
    }
  }

  void follow_page(const std::string& path) {
    const auto page = get(path);
    if (!page) return;
    for (const Handover& handover : decode<std::vector<Handover>>(bytes_of(*page))) {
      if (!term_.ends_with(handover)) continue;
      const Term outgoing = term_;
      term_.hand_over(handover);
      found_.note(outgoing, handover.seal.statement);
    }
  }

  // Returns whether the source has that file.
  bool take_seal(const auto& epoch) {
    const auto file = get(fmt::format("/v1/epochs/{}/seal", epoch));
    if (!file) return false;
    Reader start(bytes_of(*file));
    require(start.get<NetworkId>() == term_.network, "it serves another network");
    const auto sealed = start.get<Epoch>();
    if (sealed >= term_.end()) follow_handovers();  // A term has ended meanwhile.
    if (sealed < term_.start) return true;
    const auto seal = decode<Seal>(bytes_of(*file));
    require(sealed < term_.end(), "its seal is of another term");
    seal.check(term_.network, term_.committee);
    found_.note(term_, seal.statement);
    return true;
  }

  // A static mirror has only the clients' files.
  void take_last_complete() {
    if (take_seal("held") || take_seal("latest")) return;
    const auto file = get("/v1/epochs/latest/refresh/1");
    if (!file) return;
    const AggregateSeal seal = decode<client::RefreshFile>(bytes_of(*file)).seal;
    if (seal.statement.epoch < term_.start) return;
    follow_copied_handovers(seal.statement.epoch);
    seal.check(term_.network, term_.committee);
    found_.note(term_, seal.statement);
  }

  // Those of incomplete epochs. Old epochs are rationed, so it takes growing steps.
  void take_later_seals() {
    for (std::uint32_t step = 1; step != 0;) {
      const Epoch next = first_unproven() + (step - 1);
      step = next < term_.end() && take_seal(next.value) && first_unproven() > next ? step * 2 : step / 2;
    }
  }

  Term term_;
  NewestSeal found_;
  HttpTransfer transfer_;
  HttpTransfer::Clock::time_point deadline_ = HttpTransfer::Clock::now() + kLongestSealSearch;
};

}  // namespace

void NewestSeal::note(const Term& signers, const Statement& checked) {
  if (sealed && sealed->epoch >= checked.epoch) return;
  sealed = checked;
  committee = committee_hash(signers.committee);
}

std::vector<NewestSeal> newest_seals(const Egress& egress, std::span<const std::string> sources, const Term& trusted) {
  std::vector<NewestSeal> found(sources.size());
  in_parallel(sources.size(), kMostSealSearchesAtOnce,
              [&](std::size_t each) { found[each] = SealSearch(egress, sources[each], trusted).run(); });
  return found;
}

}  // namespace driftway
