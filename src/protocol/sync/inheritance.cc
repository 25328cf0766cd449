#include "protocol/sync/inheritance.h"

#include "log/term.h"

namespace driftway {
namespace {

constexpr int kAttemptsAnEpoch = 32;  // It may be that nobody has the log, or ever will.

std::optional<NetworkId> network_named_in(const Message& message) {
  if (const auto* decision = std::get_if<Decision>(&message)) return decision->header.network;
  if (const auto* outline = std::get_if<Outline>(&message)) return outline->header.network;
  if (const auto* sealed = std::get_if<Sealed>(&message)) return sealed->seal.statement.network;
  const auto* reply = std::get_if<Handovers>(&message);
  if (reply == nullptr || reply->handovers.empty()) return std::nullopt;
  return reply->handovers.front().seal.statement.network;
}

}  // namespace

Inheritance::Inheritance(const LocalState& local, Outbox& outbox, Peers& peers)
    : local_(local), outbox_(outbox), peers_(peers), sought_(genesis().predecessor) {
  while (sought_) {
    const std::optional<Predecessor> stored = load_predecessor(local.archive, next_generation());
    if (!stored) break;
    add(*stored);
  }
}

void Inheritance::add(const Predecessor& predecessor) {
  const Generation generation = next_generation();
  sought_ = generation < kOldestGeneration ? predecessor.before : std::nullopt;
  if (predecessor.format1 || !format1_ends_.empty()) return format1_ends_.push_back(predecessor.last + 1);
  Log& log = logs_.emplace_back(predecessor.last, Epoch{0}, predecessor.first_committee(),
                                Retention(local_, outbox_, peers_, {generation, predecessor.network}));
  const EarlierLog stored(local_.archive, generation);
  for (Epoch next{genesis().term_epochs}; next <= log.last; next = next + genesis().term_epochs) {
    std::optional<CommitteeKeys> committee = stored.load<CommitteeKeys>(Table::kCommittee, next);
    if (!committee) break;
    log.term = next;
    log.committee = std::move(*committee);
  }
}

std::uint32_t Inheritance::epochs() const {
  std::uint32_t epochs = 0;
  for (const Log& log : logs_) epochs += log.last.value + 1;
  for (const Epoch end : format1_ends_) epochs += end.value;
  return epochs;
}

void Inheritance::enter(const Context& context) {
  for (Log& log : logs_)
    log.retention.enter(context, epochs(), std::min(log.last + 1, log.term + genesis().term_epochs));
  request_.restart();
  pages_ = {};
}

bool Inheritance::is_about_earlier_log(const Message& message) const {
  return std::ranges::any_of(logs_,
                             [&](const Log& log) { return log.retention.log().network == network_named_in(message); });
}

const Holdings* Inheritance::holdings(Generation generation) const {
  return generation - 1 < logs_.size() ? &logs_[generation - 1].retention.holdings() : nullptr;
}

// Nor is anything served of a generation that the node has yet to learn of.
bool Inheritance::withholds(Epoch filed, const Message& request) const {
  const Generation generation = generation_of(filed);
  const bool is_for_ending = std::holds_alternative<GetState>(request) && own_number_of(filed) == Predecessor::kPlace;
  return generation > logs_.size() && !is_for_ending;
}

std::size_t Inheritance::epochs_to_hand_over() const {
  std::size_t epochs = 0;
  for (const Log& log : logs_) epochs += log.retention.to_hand_over().size();
  return epochs;
}

Inheritance::Log* Inheritance::lacking_handovers() {
  const auto found =
      std::ranges::find_if(logs_, [this](const Log& log) { return log.term < genesis().term_start(log.last); });
  return found == logs_.end() ? nullptr : &*found;
}

void Inheritance::forget_answers() {
  for (Log& log : logs_) log.retention.forget_answers();
  if (request_.attempts() >= kAttemptsAnEpoch) request_.restart();
}

void Inheritance::advance() {
  for (Log& log : logs_) log.retention.advance();
  const Log* log = lacking_handovers();
  if ((log == nullptr && !sought_) || checking_ || request_.attempts() >= kAttemptsAnEpoch) return;
  if (!request_.choose(peers_.that_reached({}, Stage::kOpen))) return;
  if (log != nullptr) return request_.ask(GetHandovers{filed_under(log->retention.log().generation, log->term)});

  // The founders and the former relays are the old roster's, so twice their bound leaves room for the block.
  const std::size_t most_bytes = 2 * largest_state_bytes(genesis().founders.size() + genesis().former.size());
  pages_.expect(Predecessor::key(next_generation()).epoch, most_bytes, *sought_, [last = *sought_](ByteView bytes) {
    return !objection_to([&] { require(Predecessor(bytes).last_block == last, "it is another log's"); });
  });
  request_.ask(pages_.request(request_.link()));
}

void Inheritance::on_message(LinkId link, const Message& message) {
  for (Log& log : logs_) log.retention.on_message(link, message);
  request_.on_message(link, message);
  if (!request_.is_with(link)) return;
  Log* log = lacking_handovers();
  if (const auto* page = std::get_if<StatePage>(&message); page != nullptr && log == nullptr && sought_) {
    if (pages_.is_next(link, *page)) on_page(link, *page);
  } else if (const auto* reply = std::get_if<Handovers>(&message); reply != nullptr && log != nullptr) {
    if (!reply->handovers.empty()) on_handovers(link, *log, reply->handovers);
  }
}

void Inheritance::on_page(LinkId link, const StatePage& page) {
  switch (pages_.add(link, page)) {
    case StatePages::Result::kMore:
      return request_.ask(pages_.request(link));
    case StatePages::Result::kWrong:
      return request_.give_up_on(link);
    case StatePages::Result::kWhole:
      break;
  }
  const Predecessor predecessor(std::exchange(pages_, {}).bytes());
  for (Write& write : predecessor.writes(next_generation())) outbox_.store(std::move(write));
  add(predecessor);
  request_.restart();
}

void Inheritance::on_handovers(LinkId link, Log& log, const std::vector<Handover>& handovers) {
  checking_ = true;
  request_.give_up_on(link);
  outbox_.run(
      lifetime_,
      [handovers, name = log.retention.log(), last = log.last,
       term = Term{log.retention.log().network, genesis().term_epochs, log.term, log.committee}]() mutable {
        std::vector<Write> writes;
        objection_to([&] {
          require(term.start.value + handovers.size() * term.epochs <= last.value, "the handover is out of turn");
          writes = follow_handovers(term, name.generation, handovers);
        });
        return std::pair(std::move(term), std::move(writes));
      },
      [this, &log](std::pair<Term, std::vector<Write>> followed) {
        checking_ = false;
        auto& [term, writes] = followed;
        if (writes.empty()) return;
        for (Write& write : writes) outbox_.store(std::move(write));
        log.term = term.start;
        log.committee = std::move(term.committee);
        request_.restart();
      });
}

}  // namespace driftway
