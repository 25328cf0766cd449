#include "protocol/sync/restarts.h"

#include <expected>

#include "log/restarting.h"
#include "protocol/common/open_context.h"
#include "protocol/sync/checkpoint.h"

namespace driftway {
namespace {

constexpr std::size_t kProofBytesPerRelay = 2 * sizeof(PublicKey) + 1;  // Its key, its endorsement and its bits.

std::size_t usual_proof_bytes(std::size_t relays) { return 2 * StateIndex::kLeafBytes + kProofBytesPerRelay * relays; }

}  // namespace

// No valid record drops more than the last block (epoch/promises.h). So the keys of an old committee, which may have
// leaked, cannot take a node back to their time.
bool Restarts::may_follow(Epoch base, Epoch first) const {
  return first > reached() && base >= local_.gaps.back_from(reached(), 2);
}

// However a term's committee was named, it is the only one that the term can have.
std::optional<CommitteeKeys> Restarts::committee_of(Epoch epoch) const {
  return local_.archive.load<CommitteeKeys>(Table::kCommittee, open().genesis().term_start(epoch));
}

void Restarts::tell(LinkId link) {
  const Epoch theirs = peers_.all().at(link).progress->epoch;
  if (theirs >= local_.gaps.newest_start() || told_.contains(link)) return;
  std::erase_if(told_, [this](LinkId other) { return !peers_.all().contains(other); });
  told_.insert(link);
  Restarted news;
  for (const Gap& gap : local_.gaps.all) {
    if (gap.proven_under > theirs && news.names.size() < Restarted::kMostNames) {
      news.names.push_back({gap.record.base, gap.proven_under});
    }
  }
  outbox_.send(link, news);
}

void Restarts::on_message(LinkId link, const Message& message) {
  request_.on_message(link, message);
  if (adoption_ && !adoption_->is_opening) {
    adoption_->request.on_message(link, message);
    if (adoption_->download.on_message(link, message)) {
      const Bytes& state = adoption_->download.bytes();
      outbox_.store({{Table::kState, Reader(state).get<Epoch>()}, state});
      open_first_epoch(state);
    }
  }
  if (std::holds_alternative<Progress>(message)) {
    tell(link);
  } else if (const auto* news = std::get_if<Restarted>(&message)) {
    require(news->names.size() <= Restarted::kMostNames, "too many restarts are named");
    peers_.forget_closed(offers_);
    offers_[link] = *news;
  } else if (const auto* page = std::get_if<RestartPage>(&message)) {
    on_page(link, *page);
  }
}

bool Restarts::offers_one(LinkId link) const {
  const auto is_news = [this](const Restarted::Name& name) { return may_follow(name.base, name.first); };
  return offers_.contains(link) && std::ranges::any_of(offers_.at(link).names, is_news);
}

void Restarts::advance(bool is_calm, SteadyTime close) {
  if (offers_.empty() || checks_ != 0 || !outbox_.due(look_at_)) return;
  look_at_ = outbox_.now.steady + outbox_.timeouts.announce_after_close;
  outbox_.due(look_at_);
  if (is_calm && peers_.most_neighbours([this](LinkId link) { return offers_one(link); })) is_calm = false;
  if (!is_calm || outbox_.now.steady + outbox_.timeouts.quiet_before_close < close) look_for_proofs(is_calm);
}

void Restarts::look_for_proofs(bool is_calm) {
  std::map<Epoch, bool> knows_committee;
  std::vector<LinkId> sources;
  for (auto& [link, offer] : offers_) {
    std::erase_if(offer.names, [this](const Restarted::Name& name) { return !may_follow(name.base, name.first); });
    if (!peers_.all().contains(link)) offer.names.clear();
    if (offer.names.empty()) continue;
    const Peer& peer = peers_.all().at(link);
    if (is_calm && (!peer.overlay || peers_.has_let_us_down(peer))) continue;
    const auto [known, is_new] = knows_committee.try_emplace(open().genesis().term_start(offer.names.front().base));
    if (is_new) known->second = committee_of(known->first).has_value();
    if (known->second) sources.push_back(link);
  }
  std::erase_if(offers_, [](const auto& offer) { return offer.second.names.empty(); });
  if (!request_.choose(sources)) return;
  wanted_ = offers_.at(request_.link()).names.front();
  received_ = {open().network->id, committee_of(wanted_.base).value()};
  request_.ask(GetRestart{wanted_.first});
  request_.renew(Timeouts::earned_by(std::min(kPageBytes, usual_proof_bytes(open().state.roster.size()))));
}

// Only the whole can be checked. So pages earn a peer more time only up to a likely size, which grows with each try.
void Restarts::on_page(LinkId link, const RestartPage& page) {
  if (!request_.is_with(link) || page.epoch != wanted_.first || page.page != received_.size() / kPageBytes) return;
  const std::size_t relays = open().state.roster.size();
  received_.add(page.bytes);
  if (page.bytes.size() == kPageBytes) {
    request_.ask(GetRestart{wanted_.first, page.page + 1});
    if (received_.size() <= request_.attempts() * usual_proof_bytes(relays)) {
      request_.renew(Timeouts::earned_by(kPageBytes));
    }
    return;
  }
  request_.give_up_on(link);
  const auto proof = [pages = std::make_shared<const ProofPages>(std::exchange(received_, {})), name = wanted_] {
    RestartProof read = pages->read();
    const RestartRecord& record = read.restart.record;
    require(record.base == name.base && !record.attempts.empty() && record.first_epoch() == name.first,
            "the restart is not the one that was offered");
    return read;
  };
  check(proof, wanted_.base, link);
}

void Restarts::on_quorum(Restart restart) {
  const Archive& archive = local_.archive;
  const Epoch base = restart.record.base;
  RestartProof proof =
      restart.record.attempts.size() > 1
          ? archive.load_required<RestartProof>(Table::kRestart, local_.gaps.all.back().proven_under, "restart")
          : RestartProof::of({}, archive.load_required<Seal>(Table::kSeal, base, "seal"), committee_of(base).value(),
                             open().state);
  proof.restart = std::move(restart);
  check([proof = std::move(proof)] { return proof; }, base, std::nullopt);
}

void Restarts::check(std::function<RestartProof()> proof, Epoch base, std::optional<LinkId> sender) {
  using Checked = std::expected<std::pair<RestartProof, std::vector<CommitteeKeys>>, std::string>;
  ++checks_;
  outbox_.run_judging(
      lifetime_,
      [proof = std::move(proof), network = open().network, trusted = committee_hash(committee_of(base).value())] {
        Checked checked;
        const std::optional<std::string> objection = objection_to([&] {
          checked->first = proof();
          checked->second = checked->first.check(network->id, network->genesis.term_epochs, std::array{trusted});
        });
        return objection ? Checked(std::unexpected(*objection)) : checked;
      },
      [this, sender, name = sender ? peers_.all().at(*sender).name() : std::nullopt](const Checked& checked) {
        --checks_;
        if (checked) return accept(checked->first, checked->second);
        if (!sender) throw Error("the restart that this node has put together is not valid: {}", checked.error());
        const Timeouts& timeouts = outbox_.timeouts;
        look_at_ = outbox_.now.steady + std::min(timeouts.heartbeat, request_.attempts() * timeouts.announce);
        peers_.on_let_down(name);
        peers_.on_behalf_of(*sender, [&] { throw Invalid("{}", checked.error()); });
      });
}

std::optional<Epoch> Restarts::last_complete_up_to(Epoch epoch) const {
  for (; const auto seal = local_.archive.load<Seal>(Table::kSeal, epoch); epoch = local_.gaps.before(epoch)) {
    if (seal->statement.complete && local_.archive.get({Table::kVerdict, epoch})) return epoch;
    if (seal->statement.complete || epoch == Epoch{0}) break;
  }
  return std::nullopt;
}

void Restarts::accept(const RestartProof& proof, const std::vector<CommitteeKeys>& committees) {
  const RestartRecord& record = proof.restart.record;
  if (!may_follow(record.base, record.first_epoch())) return;
  hold_to_checkpoint(local_, open().genesis(), record, committees);
  const Epoch last_sealed = local_.gaps.back_from(local_.head.epoch, 1);
  local_.gaps.add(record);
  outbox_.store(write_of(Table::kRestart, {}, local_.gaps));
  outbox_.store(write_of(Table::kRestart, record.first_epoch(), proof));
  for (std::size_t attempt = 0; attempt < committees.size(); ++attempt) {
    outbox_.store(write_of(Table::kCommittee, record.attempts[attempt].first_epoch, committees[attempt]));
  }
  Head& head = local_.head;
  if (head.last_complete > record.base) {
    head.last_complete = last_complete_up_to(record.base);
    outbox_.store(write_of(Table::kHead, {}, head));
  }
  const bool has_orphan = local_.gaps.may_be_orphan(last_sealed);
  outbox_.count("restarts");
  outbox_.warn(fmt::format(
      "the network was restarted: a new committee goes on from epoch {} with epoch {}{}", record.base.value,
      record.first_epoch().value,
      has_orphan ? fmt::format(". Epoch {} is kept as an orphan: its reports stay saved", last_sealed.value) : ""));
  adoption_.reset();
  request_.restart();
  told_.clear();
  for (const LinkId link : peers_.where([](const Progress& /*theirs*/) { return true; })) tell(link);
}

void Restarts::open_first_epoch(Bytes state_after_base) {
  const RestartRecord& record = local_.gaps.that_skips(local_.head.epoch)->record;
  adoption_->is_opening = true;
  outbox_.run(
      adoption_->lifetime,
      [network = open().network, record, state = std::move(state_after_base)] {
        return open_context(network, state_after(record, decode<State>(state)));
      },
      [this](std::shared_ptr<const Context> context) { adoption_->context = std::move(context); });
}

std::shared_ptr<const Context> Restarts::destination() {
  const Gap* gap = local_.gaps.that_skips(local_.head.epoch);
  if (gap == nullptr) return nullptr;
  if (adoption_ && adoption_->is_opening) return adoption_->context;
  if (!adoption_ && !outbox_.effects.writes.empty()) {  // They cannot be read before the next step.
    outbox_.effects.wake_at = outbox_.now.steady;
    return nullptr;
  }
  if (!adoption_) {
    adoption_.emplace(outbox_, peers_);
    const Epoch after_base = gap->record.base + 1;
    if (std::optional<Bytes> state = local_.archive.get({Table::kState, after_base})) {
      open_first_epoch(std::move(*state));
      return nullptr;
    }
    const auto proof = local_.archive.load_required<RestartProof>(Table::kRestart, gap->proven_under, "restart");
    adoption_->download.expect({.epoch = after_base,
                                .state = proof.base.statement.next_state,
                                .relays = static_cast<std::uint32_t>(open().state.roster.size()),
                                .has_paged_state = true});
  }
  if (adoption_->request.choose(peers_.that_reached(gap->record.base + 1, Stage::kOpen))) {
    adoption_->download.ask();
  }
  return nullptr;
}

}  // namespace driftway
