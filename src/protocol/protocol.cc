#include "protocol/protocol.h"

#include "files/utc_time.h"
#include "protocol/common/open_context.h"
#include "protocol/epoch/table_flood.h"
#include "protocol/revival.h"
#include "protocol/sync/catch_up.h"
#include "protocol/sync/checkpoint.h"
#include "protocol/sync/mending.h"
#include "protocol/sync/sync_server.h"

namespace driftway {
namespace {

Head load_head(const Network& network, const Archive& archive) {
  const std::optional<Head> head = archive.load<Head>(Table::kHead);
  if (!head) throw Error("the store is empty: it was never prepared");
  if (head->network != network.id) {
    throw Error("the store belongs to network {}, but the genesis file is that of {}", to_hex(head->network),
                to_hex(network.id));
  }
  return *head;
}

std::shared_ptr<const Context> load_context(std::shared_ptr<const Network> network, const Archive& archive,
                                            Epoch epoch) {
  std::optional<State> state = archive.load<State>(Table::kState, epoch);
  if (!state) throw Error("the store is damaged: it lacks the state of epoch {}", epoch.value);
  return open_context(std::move(network), std::move(*state));
}

// Routes events to the open epoch and to the parts that outlive it, and moves from one epoch to the next.
class Node final : public Protocol {
 public:
  Node(const std::shared_ptr<const Network>& network, NodeSettings settings, std::shared_ptr<const Directory> directory,
       const Archive& archive, const Digest& entropy, std::function<Digest()> fresh_entropy)
      : local_{std::move(settings),
               archive,
               std::move(directory),
               load_head(*network, archive),
               std::move(fresh_entropy),
               Gaps::of(archive),
               archive.get(kLastEndorsed).transform(decode<RestartRecord>)},
        context_(load_context(network, archive, local_.head.epoch)),
        outbox_(Timeouts(network->genesis.epoch_length), entropy),
        peers_(outbox_, local_.settings, context_),
        retention_(local_, outbox_, peers_),
        sync_server_(local_, outbox_, peers_, retention_.holdings()),
        catch_up_(local_, outbox_, peers_, retention_),
        tables_(local_, outbox_, peers_) {
    peers_.set_directory(local_.directory);
  }

  Effects step(Now now, Event event) override {
    const auto* tick = std::get_if<Tick>(&event);
    const bool has_slept = tick != nullptr && tick->after_sleep;
    const bool was_away = open_ && (has_slept || now.steady - outbox_.now.steady > outbox_.timeouts.silence);
    outbox_.begin(now);
    if (!open_ || was_away) catch_up_.on_wake();
    if (was_away) catch_up_.on_stall();
    if (open_ && has_slept) open_->on_sleep();
    if (!open_) start();
    std::visit([this](auto& held) { this->handle(held); }, event);
    advance();
    return outbox_.end();
  }

  NodeView view() const override;

 private:
  void handle(const Tick& tick) {
    if (tick.after_stall) catch_up_.on_stall();
  }
  void handle(const LinkOpened& opened) { peers_.on_opened(opened); }
  void handle(const DialFailed& failed) { peers_.on_dial_failed(failed.endpoint); }
  void handle(const LinkClosed& closed) { peers_.on_closed(closed.link); }
  void handle(const Finished& finished) { finished.resume(); }
  void handle(const ProbeResults& results) { open_->on_results(results); }
  void handle(const DirectoryChanged& changed);
  void handle(const Received& received);
  void handle(const Submitted& submitted);
  void handle(const Endorse& asked) { outbox_.effects.admission = open_->endorse(asked.record); }
  void handle(const FoundRotten& found) { mending_.on_rot(found.key); }

  void start();
  void enter(std::shared_ptr<const Context> context);
  void advance();
  void repair();

  LocalState local_;
  std::shared_ptr<const Context> context_;
  Outbox outbox_;
  Peers peers_;
  Retention retention_;
  SyncServer sync_server_;
  CatchUp catch_up_;
  TableFlood tables_;
  Mending mending_{local_, outbox_, peers_};
  std::optional<OpenEpoch> open_;
  std::optional<SteadyTime> closed_at_;  // Of the open epoch, by this node.
  SteadyTime asked_at_;                  // When it last began to ask its neighbours what they hold.
};

void Node::handle(const DirectoryChanged& changed) {
  local_.directory = changed.directory;
  peers_.set_directory(changed.directory);
  open_->on_directory_changed();
}

void Node::handle(const Received& received) {
  const LinkId link = received.link;
  outbox_.count("peer_received_bytes", received.message.size());
  outbox_.line.on_received(outbox_.now.steady, received.message.size());
  if (!peers_.all().contains(link)) return;
  peers_.on_behalf_of(link, [&] {
    const auto message = decode_within<Message>(kMessageBudget, received.message);
    if (!peers_.on_message(link, message)) return;
    sync_server_.on_message(link, message, *open_);
    open_->on_message(link, message);
    tables_.on_message(link, message);
    catch_up_.on_message(link, message);
    retention_.on_message(link, message);
    mending_.on_message(link, message);
  });
}

void Node::handle(const Submitted& submitted) {
  Admission admission{Admission::Kind::kPending};
  const std::optional<std::string> objection = objection_to([&] {
    const auto report = body_of<Report>(submitted.report);
    if (report.epoch < local_.head.epoch) {
      admission.kind = Admission::Kind::kSealed;
    } else if (report.epoch != context_->epoch() || context_->rules == nullptr) {
      admission = {Admission::Kind::kNotYet, fmt::format("this node has not yet opened epoch {}", report.epoch.value)};
    } else {
      open_->submit({report.relay.value, submitted.report});
    }
  });
  if (objection) {
    outbox_.count("invalid_submissions");
    admission = {Admission::Kind::kInvalid, *objection};
  }
  outbox_.effects.admission = std::move(admission);
}

void Node::start() {
  const Epoch open = local_.head.epoch;
  const bool has_reports = !read_journal(local_.archive, open).items.held({Kind::kReport}).empty();
  local_.rights.attend(local_.gaps.back_from(open, has_reports ? 0 : 1));
  local_.rights.start(outbox_, *context_, local_.settings.relays);
  for (const HostedRelay& relay : local_.settings.relays) {
    const PublicKey& key = relay.key.public_key();
    if (!local_.rights.may_vote_for(key) || local_.rights.has_just_inherited()) local_.key_watch.excuse(key);
  }
  enter(context_);
}

void Node::enter(std::shared_ptr<const Context> context) {
  open_.reset();
  local_.key_watch.on_new_epoch(context_->epoch(), *context, Roles(*context, local_.settings));
  context_ = std::move(context);
  hold_to_checkpoint(local_, *context_, outbox_);
  local_.rights.enter(outbox_, context_->state);
  peers_.enter(context_);
  retention_.enter(*context_);
  open_.emplace(local_, outbox_, peers_, context_);
  catch_up_.on_new_epoch();
  closed_at_.reset();
  asked_at_ = outbox_.now.steady;

  const State& state = context_->state;
  const RuleVersion needed = state.upgrade ? state.upgrade->version : state.rules;
  if (needed > context_->network->rules.newest()) {
    outbox_.warn(
        fmt::format("from epoch {} the network uses version {} of the rules, which this program does not know. "
                    "It cannot vote or judge from then on: upgrade it.",
                    (state.upgrade ? state.upgrade->starts : state.epoch).value, needed.value));
  }
  if (context_->is_retired()) {
    outbox_.notice(fmt::format("the network began on version {} of the rules. This node waits to skip to version {}",
                               state.rules.value, kOldestRules.value));
  }
}

// An epoch is entered in a step of its own, because it reads what the last one wrote.
void Node::advance() {
  catch_up_.confirm(*open_);
  if (open_->successor() && outbox_.effects.writes.empty()) enter(open_->successor());
  if (auto destination = catch_up_.skip_if_far_behind(*open_)) {
    local_.rights.leave(outbox_, *context_, destination->state, nullptr);
    enter(std::move(destination));
  }
  if (local_.caught_up_at) local_.key_watch.on_caught_up(context_->epoch());
  if (!catch_up_.is_downloading_state() && !catch_up_.is_leaving(*open_)) open_->advance();
  tables_.advance(open_->sealer());
  if (std::optional<Restart> restart = open_->take_restart()) catch_up_.on_quorum(std::move(*restart));
  repair();
  Progress own = open_->progress();
  // The clock's word lets a network in which every node has just started find out that it is level.
  const auto lacks_ticket = [this](const auto& seat) { return !local_.rights.may_vote_for(seat.second->public_key()); };
  own.catching_up = outbox_.now.wall >= context_->state.closes_at &&
                    (!local_.caught_up_at || std::ranges::any_of(peers_.overlay().roles().seats, lacks_ticket));
  peers_.advance(own);
  sync_server_.advance(*open_);
  if (open_->successor()) outbox_.effects.wake_at = outbox_.now.steady;
}

// Old epochs wait while the open one is being sealed, but not through a stall: copies are fewest then. The node may not
// be able to tell whether it is level in a stall, so it is enough that its neighbours are no further.
void Node::repair() {
  const Timeouts& timeouts = outbox_.timeouts;
  if (!closed_at_ && open_->progress().stage != Stage::kOpen) closed_at_ = outbox_.now.steady;
  const bool is_stalled = closed_at_ &&
                          outbox_.due(*closed_at_ + std::min(timeouts.epoch, 2 * timeouts.long_overdue)) &&
                          has_passed_checkpoint(local_) && (local_.caught_up_at || !peers_.are_ahead());
  if (is_stalled && outbox_.due(asked_at_ + timeouts.epoch)) {
    asked_at_ = outbox_.now.steady;
    retention_.forget_answers();
  }
  const bool has_time = is_stalled || (local_.caught_up_at && !closed_at_);
  if (has_time) mending_.advance(retention_.keepers());
  if (has_time || (local_.caught_up_at && !catch_up_.knows_latest())) catch_up_.fill_in_old_epochs();
}

NodeView Node::view() const {
  const State& state = context_->state;
  NodeView view{.epoch = state.epoch,
                .closes_at = state.closes_at,
                .beacon = state.beacon,
                .last_complete = local_.head.last_complete,
                .caught_up = catch_up_.is_current(),
                .newest_heard = std::max(state.epoch, peers_.newest_heard()),
                .recent_epochs = local_.settings.recent_epochs,
                .signed_elsewhere = local_.key_watch.signed_elsewhere(state.epoch),
                .rules = state.rules,
                .upgrade = state.upgrade,
                .roster_size = state.roster.size(),
                .peers = peers_.all().size(),
                .waiting_changes = local_.waiting_changes.size(),
                .counters = outbox_.counters,
                .context = context_,
                .explain_again = local_.explain_again};
  if (open_) open_->describe(view);
  tables_.describe(view);
  view.directory = local_.directory;
  view.restart.unsought_orphans = retention_.unsought_orphans();
  if (const std::size_t epochs = retention_.to_hand_over().size(); epochs != 0) {
    for (auto& [key, reason] : view.leaving) {
      if (reason.empty()) reason = fmt::format("too few other nodes have said that they hold {} of its epochs", epochs);
    }
  }
  return view;
}

}  // namespace

std::vector<Write> prepare_store(const Network& network, const Archive& archive, Origin origin, const Digest& entropy,
                                 const std::optional<std::set<PublicKey>>& keys) {
  std::vector<Write> writes;
  Head head{network.id};
  if (archive.get({Table::kHead})) {
    if (origin == Origin::kNew) throw Error("the store is not new: it already holds a log");
    head = load_head(network, archive);
  } else {
    const State state = first_state(network.genesis);
    writes.push_back(write_of(Table::kState, {}, state));
    writes.push_back(write_of(Table::kCommittee, {}, keys_of(state.committee)));
  }
  const Gaps gaps = Gaps::of(archive);
  for (Write& write : SigningRights(archive, gaps, head).prepare(network.genesis, origin, entropy, keys)) {
    writes.push_back(std::move(write));
  }
  return writes;
}

std::vector<Write> inherit_tickets(const Network& network, const Archive& archive, const std::set<PublicKey>& keys,
                                   Epoch stalled, WallTime now) {
  Head head = load_head(network, archive);
  const auto open = archive.load_required<State>(Table::kState, head.epoch, "state");
  if (head.epoch < stalled || open.rules < kOldestRules) {
    throw Error(
        "the store is in epoch {}, and has yet to reach epoch {}. Run the node until `status` names "
        "--lost-before-close, and then stop it and give that flag",
        head.epoch.value, stalled.value);
  }
  if (head.epoch > stalled) {
    throw Error("the log has gone on from epoch {} to {}: start the node without --lost-before-close", stalled.value,
                head.epoch.value);
  }
  if (now < open.closes_at) {
    throw Error("epoch {} closes only at {}, so the log has not stalled: start the node without --lost-before-close",
                stalled.value, utc_text(open.closes_at));
  }
  const Gaps gaps = Gaps::of(archive);
  return SigningRights(archive, gaps, head).inherit(open, keys);
}

std::unique_ptr<Protocol> make_protocol(const std::shared_ptr<const Network>& network, NodeSettings settings,
                                        std::shared_ptr<const Directory> directory, const Archive& archive,
                                        const Digest& entropy, std::function<Digest()> fresh_entropy) {
  const auto fresh = std::make_shared<std::function<Digest()>>(std::move(fresh_entropy));  // A copy might repeat it.
  const auto start = [network, settings = std::move(settings), &archive, fresh](
                         std::shared_ptr<const Directory> its_directory, const Digest& its_entropy) {
    return std::make_unique<Node>(network, settings, std::move(its_directory), archive, its_entropy,
                                  [fresh] { return (*fresh)(); });
  };
  return std::make_unique<Revival>(start, std::move(directory), entropy);
}

}  // namespace driftway
