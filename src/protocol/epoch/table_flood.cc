#include "protocol/epoch/table_flood.h"

#include "client/bundle.h"
#include "log/store_errors.h"

namespace driftway {
namespace {

constexpr Key kStoredFile{Table::kTable};
constexpr std::size_t kPushedAtOnce = 4;
constexpr std::size_t kMostUncheckedBytes = 8 * kPageBytes;
constexpr std::size_t kBytesAroundAnUpdate = 80'000;  // Its seal, as large as a liar can make it.
constexpr int kLineShare = 2;                         // The others may still need the block.
constexpr int kLineShareWhileProbing = 32;

bool is_neighbour(const Peer& peer) { return peer.progress && (peer.overlay || peer.progress->overlay); }

std::shared_ptr<const client::TableUpdate> stored_table(const Archive& archive, Epoch epoch) {
  const std::optional<Verdict> table = client::load_table(archive, epoch);
  return table ? std::make_shared<const client::TableUpdate>(epoch, encode(*table)) : nullptr;
}

}  // namespace

TableFlood::TableFlood(LocalState& local, Outbox& outbox, Peers& peers)
    : local_(local), outbox_(outbox), peers_(peers) {
  try {
    const auto file = local_.archive.get(kStoredFile).transform(decode<client::RefreshFile>);
    if (!file || local_.head.last_complete >= file->seal.statement.epoch) return;
    const Update from = file->oldest_base ? stored_table(local_.archive, *file->oldest_base) : nullptr;
    local_.table = std::make_shared<const client::SealedTable>(file->seal, client::update_by(from.get(), *file));
  } catch (const Damaged&) {  // Judging gives the table back. After any other failure it may be there, and was served.
    local_.table.reset();
  } catch (const Invalid&) {
    local_.table.reset();
  }
}

bool TableFlood::is_wanted(Epoch epoch) const {
  const Context& context = peers_.overlay().context();
  return epoch == context.epoch() && epoch == local_.head.epoch && context.floods_tables() &&
         !local_.serves_table_of(epoch);
}

bool TableFlood::is_still_the_last(Epoch epoch) const {
  return epoch >= local_.head.last_complete && local_.gaps.that_skips(epoch) == nullptr;
}

void TableFlood::describe(NodeView& view) const {
  if (!local_.table || !is_still_the_last(local_.table->epoch())) return;
  view.table = local_.table;
  view.table_taken_at = local_.table_taken_at;
}

TableFlood::Update TableFlood::table_of(std::optional<Epoch> last) {
  if (!last) return nullptr;
  if (local_.serves_table_of(*last)) return local_.table->update;
  if (loaded_ && loaded_->epoch == last) return loaded_;
  try {
    return loaded_ = stored_table(local_.archive, *last);
  } catch (const Error&) {  // A damaged one is as good as missing.
    return nullptr;
  }
}

void TableFlood::on_message(LinkId link, const Message& message) {
  if (std::holds_alternative<Progress>(message)) return consider(link);
  if (const auto* have = std::get_if<HaveTable>(&message)) holders_[link] = have->epoch;
  const auto* file = std::get_if<client::RefreshFile>(&message);
  if (file == nullptr) return;
  const Statement& statement = file->seal.statement;
  require(statement.complete && file->handovers.empty() && file->packed.size() <= kPageBytes &&
              file->seal.signatures.commitments.size() <= kMostSeats,
          "the pushed file is not a table's update");
  holders_[link] = statement.epoch;
  if (!is_wanted(statement.epoch) || peers_.all().at(link).is_guest()) return;
  std::size_t bytes = 0;
  for (const Pushed& each : pushed_) bytes += kBytesAroundAnUpdate + each.file.packed.size();
  if (bytes < kMostUncheckedBytes && std::ranges::count(pushed_, link, &Pushed::link) == 0) {
    pushed_.push_back({link, *file});
  }
}

void TableFlood::advance(const Sealer& sealer) {
  const Context& context = peers_.overlay().context();
  const bool is_open = is_wanted(context.epoch());
  if (std::exchange(epoch_, context.epoch()) != context.epoch() || (!is_open && (own_.valid() || is_checking_))) {
    lifetime_.emplace();
    own_ = {};
    own_ready_.reset();
    is_checking_ = false;
    checked_.reset();
  }
  std::erase_if(pushed_, [this](const Pushed& each) { return !is_wanted(each.file.seal.statement.epoch); });
  if (is_open) {
    if (!own_.valid() && sealer.table().bytes) prepare_own(sealer.table());
    const Seal* seal = sealer.seal();
    if (seal != nullptr && own_ready_ && seal->statement.table == own_hash_) {
      take({AggregateSeal::of(*seal, context.keys), own_ready_});
    } else if (checked_) {
      take(*std::exchange(checked_, {}));
    } else if (!is_checking_ && !pushed_.empty()) {
      check(std::move(pushed_.front()));
      pushed_.pop_front();
    }
  }
  if (holders_.size() > 2 * peers_.all().size()) {
    std::erase_if(holders_, [this](const auto& holder) { return !peers_.all().contains(holder.first); });
    std::erase_if(lacking_, [this](LinkId link) { return !peers_.all().contains(link); });
  }
  if (!lacking_.empty() && outbox_.due(push_at_)) push();
}

// While the seats' signatures travel.
void TableFlood::prepare_own(const Sealer::RuledTable& ruled) {
  own_hash_ = ruled.hash;
  own_ = when_asked([base = table_of(local_.head.last_complete), table = ruled.bytes] {
    return client::update_to(base.get(), *table);
  });
  outbox_.run(
      *lifetime_, [own = own_] { return own.get(); }, [this](Update update) { own_ready_ = std::move(update); });
}

void TableFlood::check(Pushed pushed) {
  const Context& context = peers_.overlay().context();
  const bool is_own = own_.valid() && pushed.file.seal.statement.table == own_hash_;
  const Update from = table_of(local_.head.last_complete);
  if (!is_own && pushed.file.oldest_base && (!from || from->epoch != pushed.file.oldest_base)) {
    outbox_.effects.wake_at = outbox_.now.steady;
    return;
  }
  is_checking_ = true;
  using Result = std::pair<client::SealedTable, std::optional<std::string>>;
  outbox_.run(
      *lifetime_,
      [file = std::move(pushed.file), network = context.network->id, keys = context.keys, from, is_own, own = own_,
       rows = context.state.roster.size()] {
        Result result{{file.seal}, {}};
        result.second = objection_to([&] {
          file.seal.check(network, keys);
          result.first.update = is_own ? own.get() : client::update_by(from.get(), file, rows);
        });
        return result;
      },
      [this, link = pushed.link](Result result) {
        is_checking_ = false;
        if (result.second) return peers_.on_behalf_of(link, [&] { throw Invalid("{}", *result.second); });
        outbox_.count("tables_taken_from_peers");
        checked_ = std::move(result.first);
      });
}

void TableFlood::take(client::SealedTable table) {
  local_.table = std::make_shared<const client::SealedTable>(std::move(table));
  loaded_.reset();
  local_.table_taken_at = outbox_.now.steady;
  outbox_.store({kStoredFile, encode(local_.table->file())});
  outbox_.note_step("table");
  outbox_.notice(fmt::format("epoch {}: serving its sealed table", epoch_.value));
  outbox_.effects.wake_at = outbox_.now.steady;

  lacking_.clear();
  std::vector<LinkId> links = peers_.where([this](const Progress& theirs) {
    return theirs.epoch == epoch_ ? theirs.stage >= Stage::kClosed : theirs.epoch > epoch_;
  });
  std::erase_if(links, [this](LinkId link) { return !is_neighbour(peers_.all().at(link)); });
  outbox_.send(links, HaveTable{epoch_});
  outbox_.random.shuffle(links);
  std::ranges::stable_partition(links, [this](LinkId link) { return !peers_.all().at(link).is_guest(); });
  for (const LinkId link : links) consider(link);
}

// Release 0.4.0 does not know these messages, and never closes an epoch of version 5.
void TableFlood::consider(LinkId link) {
  if (!local_.table || local_.table->update->packed.size() > kPageBytes) return;
  const Peer& peer = peers_.all().at(link);
  const Progress& theirs = *peer.progress;
  const bool awaits_seal = theirs.stage == Stage::kClosed || theirs.stage == Stage::kDecided;
  if (theirs.epoch != local_.table->epoch() || !awaits_seal || !is_neighbour(peer)) return;
  if (holders_.try_emplace(link).first->second != theirs.epoch && std::ranges::count(lacking_, link) == 0) {
    lacking_.push_back(link);
  }
}

// A few at a time, so that those who get it elsewhere can say so.
void TableFlood::push() {
  const Epoch epoch = local_.table->epoch();
  std::erase_if(lacking_, [&](LinkId link) {
    const auto peer = peers_.all().find(link);
    return peer == peers_.all().end() || holders_.at(link) == epoch ||
           peer->second.progress->has_reached(epoch, Stage::kSealed);
  });
  const std::span<const LinkId> links = std::span(lacking_).first(std::min(kPushedAtOnce, lacking_.size()));
  if (links.empty()) return;
  const std::size_t bytes = outbox_.send(links, local_.table->file());
  for (const LinkId link : links) holders_[link] = epoch;
  const int share = peers_.is_probing() ? kLineShareWhileProbing : kLineShare;
  push_at_ = outbox_.now.steady + Timeouts::usual_for(share * bytes * links.size());
  lacking_.erase(lacking_.begin(), lacking_.begin() + std::ssize(links));
  if (!lacking_.empty() && outbox_.due(push_at_)) outbox_.effects.wake_at = outbox_.now.steady;
}

}  // namespace driftway
