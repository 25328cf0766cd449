#include "client/visit.h"

namespace driftway::client {
namespace {

constexpr std::size_t kLeastCountedProofBytes = 1 << 20;  // Or a liar could list thousands of empty ones.

}  // namespace

Client::Visit::Visit(const Client& client, const Source& source, WallTime now, const Proven& proven)
    : checkpoint_(client.checkpoint()),
      held_(client.statement()),
      table_(client.memory_.held ? client.memory_.held->table : ByteView{}),
      source_(source),
      now_(now),
      grace_(client.grace_),
      proven_(proven) {}

std::optional<Client::Held> Client::Visit::take_latest(Approach approach) {
  const auto if_served = [](auto download_file) -> std::optional<decltype(download_file())> {
    try {
      return download_file();
    } catch (const Invalid&) {
      return std::nullopt;
    }
  };
  const Step* step = &step_to(now_, held_ != nullptr);
  if (approach == Approach::kStatementFirst) {
    const auto offered = if_served([&] { return statement_at(source_, "/v1/epochs/latest/statement"); });
    if (!offered) return take_bundle();
    if (is_held(*offered)) return std::nullopt;
    check_is_news(*offered);
    if (now_ - grace_ > offered->valid_until) client::check_is_valid(*offered, now_, grace_);
    step = &step_to(*offered);
  }
  std::optional<RefreshFile> file = if_served([&] { return download(*step); });
  if (!file) return take_bundle();
  if (is_held(file->seal.statement)) return std::nullopt;
  return take(std::move(*file), *step);
}

// Epochs close on a grid, so no more of them have passed than fit into the time.
const Step& Client::Visit::step_to(WallTime time, bool has_table) const {
  const WallTime since =
      std::clamp(held_ != nullptr ? held_->closed_at : checkpoint_.in_office_at, time - 2 * kLongestTrust, time);
  return step_for((time - since) / checkpoint_.epoch_length, has_table);
}

const Step& Client::Visit::step_to(const Statement& offered) const {
  if (held_ == nullptr) return step_to(now_, false);
  return step_for(offered.epoch.value - held_->epoch.value, true);
}

RefreshFile Client::Visit::download(const Step& step) const {
  return refresh_file_at(source_, fmt::format("/v1/epochs/latest/refresh/{}", step.name));
}

Client::Held Client::Visit::take(RefreshFile file, const Step& asked) {
  const auto applies = [&] { return !file.oldest_base || (held_ != nullptr && *file.oldest_base <= held_->epoch); };
  const auto replace_by = [&](const Step& step) {
    file = {};
    file = download(step);
    check_is_news(file.seal.statement);
  };
  check_is_news(file.seal.statement);
  // The clock may be slow. Going up by just one step tells little to a source that lies about its epoch.
  if (!asked.is_whole && step_to(file.seal.statement).epochs > asked.epochs)
    replace_by(step_for(asked.epochs + 1, true));
  if (!applies()) {  // It is for clients that hold a later statement, and so can do without some signatures.
    std::erase_if(file.handovers, [&](const AggregateHandover& each) {
      return each.seal.seats.empty() && !is_held(each.seal.statement);
    });
  }
  check(file);
  if (!applies()) {  // The source has not been running for so long.
    proven_(file.seal.statement);
    replace_by(step_for(0, false));
    check(file);
    require(applies(), "its whole table refers to another");
  }
  const Statement sealed = file.seal.statement;
  return {sealed, std::move(file).unpack(table_)};
}

// From a mirror that has no refresh files.
std::optional<Client::Held> Client::Visit::take_bundle() {
  Bundle bundle = bundle_at(source_, held_ != nullptr ? "/v1/epochs/latest/update" : "/v1/epochs/latest/bundle");
  if (is_held(bundle.seal.statement)) return std::nullopt;
  const bool lacks_base = held_ != nullptr && bundle.base && bundle.base != held_->table;
  check(bundle, !bundle.base || lacks_base);
  if (lacks_base) {
    const Statement announced = bundle.seal.statement;
    proven_(announced);
    bundle = {};
    bundle = bundle_at(source_, "/v1/epochs/latest/bundle");
    if (bundle.seal.statement != announced) check(bundle, false);
  }
  const Statement sealed = bundle.seal.statement;
  return Held{sealed, std::move(bundle).unpack(table_)};
}

void Client::Visit::check_is_news(const Statement& offered) const {
  require(offered.network == checkpoint_.network, "the verdict is from another network");
  if (held_ == nullptr || offered.epoch > held_->epoch) return;
  throw Error("it offers epoch {} in place of epoch {}, which is already held", offered.epoch.value,
              held_->epoch.value);
}

void Client::Visit::check(const RefreshFile& file) {
  check(file.format, file.seal, [&] { return checkpoint_.follow(file.handovers, file.seal.statement.epoch, held_); });
}

// Whoever takes a whole bundle asks for the last handover even if it has it, or its source could tell in which term it
// last came.
void Client::Visit::check(const Bundle& bundle, bool is_whole) {
  const Epoch epoch = bundle.seal.statement.epoch;
  check(bundle.format, bundle.seal, [&] {
    std::vector<Handover> last;
    try {
      if (is_whole || !checkpoint_.serves(epoch)) last = handovers_at(source_, "/v1/epochs/latest/handover");
    } catch (const Error&) {
      last.clear();  // A static mirror may lack it.
    }
    return checkpoint_.follow(last, epoch, held_);
  });
}

// What follow_to asks for would tell the source the client's term. So it asks for what every client would: the one page
// that outlasts their trust, and each of the restarts that any of them may need. An errand downloads each file once.
Bytes Client::Visit::asked_alike(const std::string& path, Epoch latest) const {
  const auto epochs_trusted = kLongestTrust / checkpoint_.epoch_length;
  if (epochs_trusted / checkpoint_.term_epochs >= kHandoversAPage) return source_(path);
  if (path != kRestartsPath) return source_(path.starts_with("/v1/handovers") ? "/v1/handovers" : path);
  Gaps gaps = gaps_at(source_, path);
  std::erase_if(gaps.all, [&](const Gap& gap) { return gap.record.first_epoch() > latest; });
  const std::uint64_t epochs_of_a_page = std::uint64_t{kHandoversAPage} * checkpoint_.term_epochs;
  const Epoch earliest = gaps.back_from(latest, std::min<std::uint64_t>(epochs_of_a_page, latest.value));
  auto needed = gaps.all.end();  // Newest first, for as long as all together are no more than one could be.
  for (std::size_t bytes = 0; needed != gaps.all.begin() && std::prev(needed)->record.first_epoch() >= earliest;) {
    const std::string proof = path_of(*--needed);
    bytes += std::max(source_(proof).size(), kLeastCountedProofBytes);
    if (bytes >= largest_bytes_of(proof)) break;
  }
  gaps.all.erase(gaps.all.begin(), needed);
  return encode(gaps);
}

void Client::Visit::check(std::uint8_t format, const AggregateSeal& seal,
                          const std::function<std::vector<Digest>()>& follow_latest) {
  require(format == kFormatVersion, "the bundle's format is not one that this program reads");
  check_is_news(seal.statement);
  std::ranges::copy(follow_latest(), std::back_inserter(passed_));
  const Source pages = [&](const std::string& path) { return asked_alike(path, seal.statement.epoch); };
  std::ranges::copy(follow_to(checkpoint_, seal.statement.epoch, pages), std::back_inserter(passed_));
  checkpoint_.renew(seal, now_);
  require(seal.statement.complete, "the epoch is incomplete, and has no verdict");
  if (is_in_future(seal.statement, now_)) proven_(seal.statement);
  client::check_is_valid(seal.statement, now_, grace_);
}

}  // namespace driftway::client
