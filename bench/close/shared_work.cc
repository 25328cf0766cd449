#include "bench/close/shared_work.h"

#include <cstring>
#include <mutex>
#include <shared_mutex>
#include <unordered_map>

#include "base/cpu_time.h"
#include "client/bundle.h"
#include "client/table_update.h"
#include "log/judging.h"
#include "log/openings.h"
#include "log/outcome.h"
#include "protocol/common/open_context.h"
#include "protocol/common/pieces.h"
#include "protocol/sync/retention.h"

namespace driftway::bench {
namespace {

constexpr Microseconds kSignatureCheck{55};

const Eve* the_eve = nullptr;
Nanoseconds judging_time;
client::TableUpdate last_table;
thread_local Nanoseconds charged;

std::uint64_t last_word(ByteView bytes) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes.last(2 * sizeof word).data(), sizeof word);
  return word;
}

// A part ends with its signature, which no honest signer makes twice.
std::uint64_t key_of(const Part& part) { return last_word(part.bytes); }
std::uint64_t key_of(const Header& header) { return last_word(header.hash().bytes); }
std::uint64_t key_of(const std::vector<Part>& parts) {
  std::uint64_t sum = 0;
  for (const Part& part : parts) sum += key_of(part);
  return sum;
}

// Each caller's lambda has a type of its own, and so a table of its own.
template <typename Compute>
const auto& remembered(std::uint64_t key, Compute compute) {
  static std::unordered_map<std::uint64_t, std::pair<decltype(compute()), Nanoseconds>> results;
  static std::shared_mutex mutex;
  {
    const std::shared_lock lock(mutex);
    if (const auto found = results.find(key); found != results.end()) {
      charged += found->second.second;
      return found->second.first;
    }
  }
  const std::scoped_lock lock(mutex);
  const Nanoseconds before = work_so_far();
  const auto found = results.find(key);
  if (found != results.end()) {
    charged += found->second.second;
    return found->second.first;
  }
  auto result = compute();
  return results.try_emplace(key, std::move(result), work_so_far() - before).first->second.first;
}

template <typename Compute>
auto free_of_charge(Compute compute) {
  const Nanoseconds before = work_so_far();
  auto result = compute();
  charged -= work_so_far() - before;
  return result;
}

}  // namespace

Nanoseconds work_so_far() { return thread_cpu_time() + charged; }

// Declares real_NAME and shared_NAME. A member function takes its object first.
#define DIVERT(name, symbol, ...)                \
  using Type_##name = __VA_ARGS__;               \
  Type_##name real_##name asm("__real_" symbol); \
  Type_##name shared_##name asm("__wrap_" symbol)

// clang-format off
DIVERT(context, "_ZN8driftway12open_contextESt10shared_ptrIKNS_7NetworkEENS_5StateE", decltype(open_context));
DIVERT(block, "_ZN8driftway10hold_blockENS_5BlockE", decltype(hold_block));
DIVERT(add, "_ZN8driftway4Pool3addENS_5TopicENS_4PartE", void(Pool*, Topic, Part));
DIVERT(retention, "_ZN8driftway9Retention5enterERKNS_7ContextE", void(Retention*, const Context&));
DIVERT(verify, "_ZN8driftway6verifyERKNS_6OpaqueINS_12PublicKeyTagELm32EEERKNS_5ScopeESt4spanIKhLm18446744073709551615EERKNS0_INS_12SignatureTagELm64EEE", decltype(verify));
DIVERT(sum, "_ZN8driftway15summed_dealingsERKNS_9BySectionISt6vectorINS_4PartESaIS2_EEEE", decltype(summed_dealings));
DIVERT(opening, "_ZN8driftway14verify_openingERKNS_7SharingERKNS_15EncryptedSharesENS_6NumberINS_7SeatTagEjEERKNS_7OpeningE", decltype(verify_opening));
DIVERT(beacon, "_ZN8driftway13reveal_beaconERKNS_7SharingERKSt3mapINS_6NumberINS_7SeatTagEjEENS_7OpeningESt4lessIS6_ESaISt4pairIKS6_S7_EEE", decltype(reveal_beacon));
DIVERT(digest, "_ZN8driftway12piece_digestERKNS_6HeaderEjSt4spanIKPKNS_4PartELm18446744073709551615EE", decltype(piece_digest));
DIVERT(matches, "_ZNK8driftway5Block19body_matches_headerEv", bool(const Block*));
DIVERT(pieced, "_ZN8driftway11PiecedBlockC1ESt10shared_ptrIKNS_5BlockEE", void(PiecedBlock*, std::shared_ptr<const Block>));
DIVERT(measurements, "_ZN8driftway15measurements_ofERKNS_7ContextERKNS_9BySectionISt6vectorINS_4PartESaIS5_EEEE", decltype(measurements_of));
DIVERT(judgement, "_ZN8driftway12judgement_ofERKNS_7ContextERKSt6vectorINS_9RoundTripESaIS4_EERKSt8functionIFNS_10AssessmentES8_EE", decltype(judgement_of));
DIVERT(ruling, "_ZN8driftway7rule_onERKNS_7ContextERKNS_5BlockENS_10AssessmentE", Ruling(const Context&, const Block&, Assessment));
DIVERT(outcome, "_ZN8driftway8concludeERKNS_7ContextERKNS_6HeaderENS_6RulingERKNS_6OpaqueINS_9DigestTagELm32EEE", decltype(conclude));
DIVERT(aggregate, "_ZN8driftway13AggregateSeal2ofERKNS_4SealERKSt6vectorINS_6OpaqueINS_12PublicKeyTagELm32EEESaIS7_EE", AggregateSeal(const Seal&, const CommitteeKeys&));
DIVERT(seal, "_ZNK8driftway13AggregateSeal5checkERKNS_6OpaqueINS_9DigestTagELm32EEERKSt6vectorINS1_INS_12PublicKeyTagELm32EEESaIS8_EE", void(const AggregateSeal*, const NetworkId&, const CommitteeKeys&));
DIVERT(table, "_ZN8driftway6client10load_tableERKNS_7ArchiveENS_6NumberINS_8EpochTagEjEE", decltype(client::load_table));
DIVERT(update_to, "_ZN8driftway6client9update_toEPKNS0_11TableUpdateESt6vectorIhSaIhEE", decltype(client::update_to));
DIVERT(update_by, "_ZN8driftway6client9update_byEPKNS0_11TableUpdateERKNS0_11RefreshFileEm", decltype(client::update_by));
DIVERT(proof, "_ZN8driftway14verify_dealingERKNS_7SharingENS_6NumberINS_7SeatTagEjEERKNS_7DealingE", decltype(verify_dealing));
// clang-format on

void share_work(const Eve& eve, const Plan& plan) {
  the_eve = &eve;
  judging_time = std::chrono::round<Nanoseconds>(std::chrono::duration<double>(plan.judging_seconds));
  const Epoch last = eve.context->epoch() - 1;
  last_table = {last, encode(real_table(eve.log, last).value())};
}

// NOLINTBEGIN(performance-unnecessary-value-param): each has the signature of the function that it stands for.

// A node pays for the next epoch's context, but never gets it, and so stays in the sealed epoch.
std::shared_ptr<const Context> shared_context(std::shared_ptr<const Network> /*network*/, State state) {
  if (state.epoch == Epoch{0}) return the_eve->context;
  charged += the_eve->cost_of_a_context;
  return nullptr;
}

std::shared_ptr<const Block> shared_block(Block block) {
  return remembered(key_of(block.header), [&] { return real_block(std::move(block)); });
}

void shared_add(Pool* pool, Topic topic, Part part) {
  part.bytes.empty() ? void(*pool = the_eve->pools[part.slot]) : real_add(pool, topic, std::move(part));
}

// No node keeps or repairs old epochs.
void shared_retention(Retention* /*retention*/, const Context& /*context*/) {}

// Nobody forges here.
bool shared_verify(const PublicKey& /*key*/, const Scope& /*scope*/, ByteView /*payload*/, const Signature& /*made*/) {
  charged += kSignatureCheck;
  return true;
}

// Members have checked them well before the close.
bool shared_proof(const Sharing& /*sharing*/, Seat /*dealer*/, const Dealing& /*dealing*/) { return true; }

EncryptedShares shared_sum(const Body& body) {
  return remembered(key_of(body[Section::kDealings]), [&] { return real_sum(body); });
}

bool shared_opening(const Sharing& sharing, const EncryptedShares& sum, Seat seat, const Opening& opening) {
  return remembered(last_word(encode(opening)), [&] { return real_opening(sharing, sum, seat, opening); });
}

Digest shared_beacon(const Sharing& sharing, const std::map<Seat, Opening>& openings) {
  return remembered(sharing.epoch.value, [&] { return real_beacon(sharing, openings); });
}

Digest shared_digest(const Header& header, std::uint32_t number, std::span<const Part* const> parts) {
  std::uint64_t key = number;
  for (const Part* part : parts) key += key_of(*part);
  return remembered(key, [&] { return real_digest(header, number, parts); });
}

bool shared_matches(const Block* block) {
  std::uint64_t key = key_of(block->header);
  for (const Section section : kSections) key += key_of(block->body[section]);
  return remembered(key, [&] { return real_matches(block); });
}

void shared_pieced(PiecedBlock* pieced, std::shared_ptr<const Block> block) {
  const PiecedBlock* first = remembered(key_of(block->header), [&] {
    PiecedBlock* kept = std::allocator<PiecedBlock>().allocate(1);
    real_pieced(kept, std::move(block));
    return kept;
  });
  std::construct_at(pieced, *first);
}

Measurements shared_measurements(const Context& context, const Body& body) {
  remembered(0, [&] { return real_measurements(context, body).size(); });
  return {};
}

Judged shared_judgement(const Context& /*context*/, const Measurements& /*measurements*/, const JudgeAgain& /*again*/) {
  charged += judging_time;
  return {};
}

// The empty ruling's verdict says where the whole one is.
Ruling shared_ruling(const Context& context, const Block& block, Assessment /*judgement*/) {
  const Ruling& whole = remembered(key_of(block.header), [&] {
    Judged judged = free_of_charge([&] { return real_judgement(context, real_measurements(context, block.body), {}); });
    return real_ruling(context, block, std::move(judged.judgement));
  });
  return {whole.complete, encode(std::bit_cast<std::uint64_t>(&whole)), {}, whole.table, whole.table_bytes};
}

Outcome shared_outcome(const Context& context, const Header& header, Ruling ruling, const Digest& beacon) {
  if (the_eve == nullptr) return real_outcome(context, header, std::move(ruling), beacon);
  const Outcome& whole = remembered(key_of(header), [&] {
    const auto* shared = std::bit_cast<const Ruling*>(decode<std::uint64_t>(ruling.verdict));
    Outcome outcome = real_outcome(context, header, free_of_charge([&] { return *shared; }), beacon);
    encode(outcome.next);  // As a node does to store it.
    return outcome;
  });
  return {whole.statement, {}, {.epoch = whole.next.epoch}};
}

AggregateSeal shared_aggregate(const Seal& seal, const CommitteeKeys& keys) {
  return remembered(0, [&] { return real_aggregate(seal, keys); });
}

void shared_seal(const AggregateSeal* seal, const NetworkId& network, const CommitteeKeys& keys) {
  remembered(0, [&] {
    real_seal(seal, network, keys);
    return true;
  });
}

// A node that has run for an epoch has it at hand.
std::optional<Verdict> shared_table(const Archive& /*archive*/, Epoch /*epoch*/) { return Verdict{}; }

std::shared_ptr<const client::TableUpdate> shared_update_to(const client::TableUpdate* /*base*/, Bytes table) {
  return remembered(0, [&] { return real_update_to(&last_table, std::move(table)); });
}

std::shared_ptr<const client::TableUpdate> shared_update_by(const client::TableUpdate* /*base*/,
                                                            const client::RefreshFile& file, std::size_t rows) {
  return remembered(0, [&] { return real_update_by(&last_table, file, rows); });
}

// NOLINTEND(performance-unnecessary-value-param)

}  // namespace driftway::bench
