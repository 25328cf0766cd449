#include "protocol/epoch/open_epoch.h"

#include "protocol/common/items.h"
#include "protocol/epoch/list.h"
#include "protocol/epoch/topics.h"

namespace driftway {
namespace {

CertifiedVote finalization_of(const Decision& decision) {
  return {{VoteKind::kFinalize, decision.view, decision.header.hash()}, decision.certificate};
}

// Every measurement has a witness at one end.
std::string shortfall_of(const Context& context, const Body& body) {
  if (!context.takes_reports()) return {};
  const Measurements measurements = measurements_of(context, body);
  Bitmap heard;
  for (std::size_t entry = 0; entry < measurements.size(); ++entry) {
    if (measurements[entry].answered()) heard.add(context.schedule.partners[entry].value);
  }
  Bitmap witnesses;
  for (std::uint32_t relay = 0; const Auditee& subject : context.subjects()) {
    if (subject.standing.witness) witnesses.add(relay);
    ++relay;
  }
  return fmt::format("{} of {} relays reported, and they heard from {} of the {} witnesses",
                     body[Section::kReports].size(), context.state.roster.size(), (heard & witnesses).count(),
                     witnesses.count());
}

}  // namespace

OpenEpoch::OpenEpoch(LocalState& local, Outbox& outbox, Peers& peers, std::shared_ptr<const Context> context)
    : local_(local),
      outbox_(outbox),
      peers_(peers),
      context_(std::move(context)),
      roles_(*context_, local.settings),
      gossip_(outbox, peers, pool_, context_->epoch()),
      expander_(outbox, peers, pool_, gossip_),
      unpacker_(outbox, peers, pool_, gossip_),
      journal_(outbox, pool_, context_->epoch()),
      publisher_(*context_, roles_, pool_, journal_, gossip_),
      cutoff_(*context_, roles_, outbox, peers, pool_, local),
      guard_(*context_, roles_, local, outbox, pool_, cutoff_, publisher_, peers.roll_call()),
      promises_(*context_, roles_, local, outbox, peers, pool_, publisher_, cutoff_),
      endorsements_(*context_, outbox, peers, promises_),
      changes_(*context_, local, outbox, pool_, publisher_),
      change_supply_(*context_, outbox, peers, pool_, gossip_),
      reporter_(*context_, roles_, outbox, peers, pool_, journal_, gossip_, publisher_, cutoff_, promises_),
      dealer_(context_, roles_, local, outbox, pool_, publisher_, cutoff_),
      candidates_(context_, outbox, peers, pool_, journal_, dealer_.valid()),
      view_timer_(*context_, roles_, outbox, peers, pool_, candidates_, local.archive),
      proposer_(*context_, roles_, outbox, pool_, gossip_, publisher_, changes_, change_supply_, candidates_,
                dealer_.valid()),
      voter_(*context_, outbox, pool_, gossip_, journal_, publisher_, guard_, candidates_, view_timer_, proposer_),
      speculation_(context_, roles_, local, outbox, pool_, journal_, cutoff_, dealer_.valid()),
      sealer_(context_, roles_, outbox, peers, pool_, gossip_, publisher_),
      decision_requests_(outbox, peers) {
  outbox.step_times = {};
  for (Block& block : journal_.restore(local.archive)) candidates_.restore(std::move(block));
  dispatch_arrivals();
  if (const auto decision = local.archive.load<Decision>(Table::kDecision, context_->epoch())) {
    candidates_.restore(local.archive.load<Block>(Table::kBlock, context_->epoch()).value());
    finalization_ = finalization_of(*decision);
  }
}

Progress OpenEpoch::progress() const {
  const std::vector<Digest>& blocks = candidates_.held();
  return {.epoch = context_->epoch(),
          .stage = stage_,
          .member = follows_votes(),
          .view = voter_.view(),
          .blocks = {blocks.end() - std::min<std::ptrdiff_t>(std::ssize(blocks), kMostBlocksNamed), blocks.end()},
          .needs_dealings = dealer_.is_in_need(),
          .close_is_out_of_reach = cutoff_.is_out_of_reach(),
          .close_is_long_past = context_->takes_attendance() && cutoff_.is_long_past()};
}

Stance OpenEpoch::stance() const {
  const bool has_listed = !(guard_.free_seats() & pool_.held({Kind::kList})).empty();
  return {context_->epoch(), stage_, local_.floor(), promises_.speakers(), has_listed};
}

void OpenEpoch::describe(NodeView& view) const {
  view.stage = stage_;
  view.view = voter_.view();
  view.leader = context_->leader(voter_.view());
  for (const auto& [seat, key] : roles_.seats) view.seats.push_back(seat);
  view.abstains_because = guard_.reason_to_abstain();
  view.voting = roles_.is_member() && view.abstains_because.empty();
  if (const std::optional<Wait> why = wait()) {
    view.waits_because = why->words();
    view.is_paused = why->cause() == Wait::Cause::kLostTickets;
  }
  view.peers_have_it_open = peers_.most_neighbours([this](LinkId link) {
    const Progress& theirs = *peers_.all().at(link).progress;
    return theirs.epoch == context_->epoch() && theirs.stage == Stage::kOpen && !theirs.catching_up;
  });
  view.incomplete_because = local_.incomplete_because;
  view.leaving = changes_.describe_leaving();
  view.enrolled_relays = roles_.relays.size();
  view.reports_held = pool_.held({Kind::kReport}).count();
  view.restart = {.pledged_percent = promises_.pledged_percent(),
                  .last_pledged_percent = local_.last_pledged_percent,
                  .lacks_pledges = lacks_pledges(),
                  .floor = local_.floor()};
  if (!local_.gaps.all.empty()) view.restart.last = local_.gaps.all.back().record;
  view.restart.pledged = promises_.pledged();
  view.restart.pledged_since_the_close = promises_.pledged_since_the_close();
  if (has_endorsed()) view.restart.endorsed = *promises_.endorsed();
  if (promises_.passed_on() != nullptr)
    view.restart.endorsed_percent = context_->electorate.percent_of(endorsements_.endorsers());
}

std::optional<Wait> OpenEpoch::wait() const {
  const bool may_be_behind = !local_.caught_up_at && (peers_.all().empty() || peers_.are_ahead());
  if (stage_ != Stage::kClosed || may_be_behind) return std::nullopt;
  const Bitmap without_tickets = guard_.seats_without_tickets();
  Wait wait{.thresholds = context_->thresholds,
            .without_tickets = without_tickets.count(),
            .has_some_of_those = guard_.free_seats().count() < roles_.seats.size(),
            .allows_restart = allows_restart(context_->state.rules, context_->epoch())};
  if (roles_.is_member() && (local_.caught_up_at || !without_tickets.empty()))
    wait.heard = (pool_.held({Kind::kList}) - without_tickets).count();
  if (lacks_pledges()) wait.too_few_pledged = promises_.pledged_percent();
  const Bitmap held_back = guard_.held_back_seats();
  const Timeouts& timeouts = outbox_.timeouts;
  const Milliseconds patience = wait.cause() == Wait::Cause::kUnknown ? timeouts.long_overdue : timeouts.overdue;
  // A list shows that the old store outlived the close.
  if ((!held_back.empty() || !promises_.voiceless().empty()) && (held_back & pool_.held({Kind::kList})).empty() &&
      outbox_.now.wall >= context_->state.closes_at + patience) {
    wait.word = {context_->epoch(), context_->state.closes_at - timeouts.earliest_list};
  }
  return wait;
}

void OpenEpoch::on_message(LinkId link, const Message& message) {
  const Context& context = *context_;
  if (context.rules == nullptr || stage_ == Stage::kSealed) return;
  if (std::holds_alternative<Progress>(message)) {
    const Progress& theirs = *peers_.all().at(link).progress;
    if (theirs.member && theirs.needs_dealings && theirs.epoch == context.epoch()) dealer_.on_member_in_need();
    gossip_.on_peer_progress();
  } else if (const auto* have = std::get_if<Have>(&message)) {
    if (have->epoch == context.epoch()) gossip_.on_have(link, *have, progress());
  } else if (const auto* want = std::get_if<Want>(&message)) {
    if (want->epoch == context.epoch()) gossip_.on_want(link, *want);
  } else if (const auto* items = std::get_if<Items>(&message)) {
    if (items->epoch == context.epoch()) on_items(link, *items);
  } else if (const auto* lists = std::get_if<ShortLists>(&message)) {
    if (lists->epoch != context.epoch()) return;
    lists->block ? candidates_.on_message(link, message) : on_expanded(expander_.on_short_lists(link, *lists));
  } else if (const auto* packed = std::get_if<PackedLists>(&message)) {
    on_items(link, {context.epoch(), {Kind::kList}, unpacker_.on_packed(link, *packed)});
  } else if (const auto* request = std::get_if<GetCatalogue>(&message)) {
    unpacker_.on_request(link, *request);
  } else if (const auto* catalogue = std::get_if<CatalogueNames>(&message)) {
    on_expanded(unpacker_.on_catalogue(link, *catalogue));
  } else if (const std::optional<Outline> pushed = outline_in(message, pool_)) {
    on_pushed(link, *pushed);
  } else if (const auto* decision = std::get_if<Decision>(&message)) {
    if (finalization_ || decision->header.epoch != context.epoch()) return;
    decision->check(context.network->id, context.keys);
    finalization_ = finalization_of(*decision);
  } else if (const auto* endorsements = std::get_if<Endorsements>(&message)) {
    endorsements_.on_message(link, *endorsements);
  } else {
    if (const auto* outline = std::get_if<Outline>(&message)) on_pushed(link, *outline);
    decision_requests_.on_message(link, message);
    candidates_.on_message(link, message);
    sealer_.on_message(link, message);
  }
}

void OpenEpoch::on_results(const ProbeResults& results) {
  local_.rights.attend(results.epoch);
  reporter_.on_results(results);
}

void OpenEpoch::on_directory_changed() {
  changes_requested_ = false;
  gossip_.ask_again({Kind::kChange});
}

void OpenEpoch::on_pushed(LinkId link, const Outline& outline) {
  for (const Seat leader : {context_->leader(voter_.view()), context_->leader(voter_.view() + 1)}) {
    if (peers_.all().at(link).seats.has(leader.value)) return candidates_.on_pushed(link, leader, outline);
  }
}

// A list's signer claims to hold what it names, so no announcement is waited for, or made to it. A peer that only
// passes the list on claims nothing, and must not be blamed for reports that a colluder made up.
void OpenEpoch::offer_what_it_names(const Part& list) {
  const std::optional<LinkId> signer = peers_.link_to(Seat{list.slot});
  if (!signer) return;
  const auto named = body_of<List>(list.bytes);
  gossip_.on_have(
      *signer,
      {context_->epoch(),
       {{{Kind::kReport}, named.reports}, {{Kind::kChange}, named.changed_slots()}, {{Kind::kNonce}, named.nonces}}},
      progress());
}

void OpenEpoch::on_items(LinkId link, const Items& items) {
  const Topic topic = items.topic;
  if (!takes_topic(progress(), topic)) return;
  const bool are_reports = topic.kind == Kind::kReport;
  if (are_reports) check_reports(*context_, items.parts, pool_.held(topic));
  for (const Part& item : items.parts) {
    if (topic.kind == Kind::kChange) change_supply_.offer(item);
    if (pool_.held(topic).has(item.slot)) continue;
    // A vote of its own that the node has forgotten is worth hearing of at any time.
    if (!gossip_.wants(topic) && !roles_.seats.contains({item.slot})) continue;
    if (topic.kind == Kind::kProposal && View{item.slot} > voter_.view() + 1) continue;
    if (topic.kind == Kind::kChange && !changes_.backs(item)) {
      changes_.set_aside(link, peers_.all().at(link).is_guest(), item);
      continue;
    }
    if (!are_reports) check_item(*context_, topic, item);
    guard_.check_new_item(topic, item.slot);
    if (are_reports) local_.key_watch.on_unknown_part(*context_, roles_, Section::kReports, item);
    if (topic.kind == Kind::kNonce) local_.key_watch.on_unknown_part(*context_, roles_, Section::kNonces, item);
    pool_.add(topic, item);
    gossip_.on_new_item(link, topic, item);
    if (topic.kind == Kind::kList) offer_what_it_names(item);
  }
  gossip_.on_items(link, items);
}

// A false one may have waited for another peer's list, and must not close that peer's link.
void OpenEpoch::on_expanded(const std::vector<Part>& lists) {
  for (const Part& list : lists) {
    const std::optional<LinkId> signer = peers_.link_to(Seat{list.slot});
    if (signer) objection_to([&] { on_items(*signer, {context_->epoch(), {Kind::kList}, {list}}); });
  }
}

void OpenEpoch::submit(const Part& report) {
  check_part(*context_, Section::kReports, report);
  const Part* held = pool_.find({Kind::kReport}, report.slot);
  require(!context_->takes_attendance() || !Report::head_of(report.bytes).pledges ||
              (held != nullptr && held->bytes == report.bytes),
          "the report carries a pledge, which only its relay's node may give: clear the top bit of `newest_rules`");
  // Its members may not have listed yet, if they were down or the epoch opened late. This node's clock alone will not
  // do.
  if (stage_ >= Stage::kDecided || (cutoff_.has_closed() && cutoff_.is_confirmed())) return;
  pool_.add({Kind::kReport}, report);
  if (roles_.relays.contains({report.slot})) outbox_.commit(Urgency::kBeforeSends);
  reporter_.watch({report.slot});
}

void OpenEpoch::advance() {
  if (context_->rules == nullptr) return;
  for (std::uint64_t additions = ~std::uint64_t{0}; std::exchange(additions, pool_.additions()) != pool_.additions();) {
    dispatch_arrivals();
    if (stage_ < Stage::kDecided) advance_until_decided();
    if (stage_ == Stage::kDecided) advance_until_sealed();
  }
  endorsements_.advance();
  peers_.roll_call().doubt_the_epoch(stage_ >= Stage::kClosed && has_endorsed());
  if (peers_.begin_to_use_go_betweens(stage_)) gossip_.on_peer_progress();
  if (stage_ != Stage::kSealed) gossip_.advance(progress());
  if (next_epoch_at_ && outbox_.due(*next_epoch_at_)) {
    next_epoch_at_.reset();
    sealer_.prepare_next_epoch();
  }
}

void OpenEpoch::abandon(const Context& later) {
  journal_.erase();
  if (local_.gaps.that_skips(context_->epoch()) != nullptr) return;  // Its reports may yet turn up in an orphan.
  Bitmap saved;
  Bitmap unknown;
  for (const auto& [relay, key] : roles_.relays) {
    const std::optional<RelayIndex> then = later.relay_with(key->public_key());
    const std::optional<Epoch> last = then ? later.state.roster[then->value].last_report : later.epoch();
    if (last >= context_->epoch()) (last == context_->epoch() ? saved : unknown).add(relay.value);
  }
  reporter_.report_fates(saved, unknown);
}

void OpenEpoch::dispatch_arrivals() {
  for (std::vector<PoolArrival> arrivals; !(arrivals = pool_.take_arrivals()).empty();) {
    for (const auto& [topic, slot] : arrivals) {
      const Part* item = pool_.find(topic, slot);
      if (item == nullptr) continue;
      if (topic == Topic{Kind::kDealing}) dealer_.on_dealing({slot});
      if (topic.kind == Kind::kList) on_expanded(expander_.on_pooled(*item));
      // An outside prober's report, or after a restart it would pass for one that was made while the store was away.
      if (topic.kind == Kind::kReport && stage_ == Stage::kOpen && roles_.relays.contains({slot})) {
        Bitmap own;
        own.add(slot);
        journal_.keep_pooled(Section::kReports, own);
      }
      promises_.on_item(topic, *item);
      voter_.on_item(topic, *item);
      sealer_.on_item(topic, *item);
    }
  }
}

// Clients are served on the seal, so a node without a seat has no hurry for the block. It leaves the members' lines and
// cores to the seal, unless that is overdue.
std::vector<LinkId> OpenEpoch::sources_of_the_decision() {
  const Epoch epoch = context_->epoch();
  std::vector<LinkId> links = peers_.that_reached(epoch, Stage::kDecided);
  if (links.empty() || follows_votes() || !context_->floods_tables()) return links;
  if (!heard_of_decision_at_) heard_of_decision_at_ = outbox_.now.steady;
  if (outbox_.due(*heard_of_decision_at_ + outbox_.timeouts.overdue)) return links;
  std::erase_if(links, [&](LinkId link) {
    const Progress& theirs = *peers_.all().at(link).progress;
    return theirs.member && !theirs.has_reached(epoch, Stage::kSealed);
  });
  return links;
}

// They stand in for disks that may be lost later in the epoch, and so must outlast a power cut of every node. Late ones
// get one sync at most, since colluders could otherwise keep the disk busy at the close.
void OpenEpoch::keep_early_pledges() {
  if (stage_ != Stage::kOpen || !roles_.is_member() || (pool_.held(kPledges) - kept_pledges_).empty()) return;
  const Timeouts& timeouts = outbox_.timeouts;
  if (!kept_pledges_.empty() && (outbox_.now.steady >= cutoff_.expected_close() - timeouts.report_slack ||
                                 !outbox_.due(pledges_kept_at_ + timeouts.announce))) {
    return;
  }
  journal_.keep(kPledges, pool_.copy(kPledges, pool_.held(kPledges) - kept_pledges_));
  outbox_.commit(Urgency::kSoon);
  kept_pledges_ = pool_.held(kPledges);
  pledges_kept_at_ = outbox_.now.steady;
}

void OpenEpoch::advance_until_decided() {
  const Epoch epoch = context_->epoch();
  if (!finalization_) finalization_ = voter_.finalization();
  if (finalization_) {
    outbox_.note_step("final");
    candidates_.pursue_final(finalization_->vote.block);
    if (auto block = candidates_.find(finalization_->vote.block)) decide(*finalization_, block);
    return;
  }
  decision_requests_.advance(sources_of_the_decision(), {},
                             [&](PeerRequest& request) { request.ask(GetDecision{epoch}); });

  guard_.advance();
  cutoff_.advance();
  if (local_.caught_up_at && (!std::exchange(changes_requested_, true) || changes_.has_more_to_request())) {
    changes_.publish_requests();
    changes_.take_up([this](const Part& change) { return changes_.backs(change); });
  }

  // A fast clock may have been put right since, but a list cannot be taken back.
  const bool has_listed = !(guard_.free_seats() & pool_.held({Kind::kList})).empty();
  stage_ = cutoff_.has_closed() || has_listed ? Stage::kClosed : Stage::kOpen;
  if (stage_ == Stage::kClosed) outbox_.note_step("closed");
  reporter_.advance(local_.caught_up_at && local_.caught_up_in < epoch);
  promises_.advance(stage_ == Stage::kClosed);
  keep_early_pledges();
  dealer_.advance(stage_ == Stage::kClosed, gossip_.dealings_on_their_way());
  const Bitmap unlisted = guard_.acting_seats() - pool_.held({Kind::kList});
  if (stage_ == Stage::kClosed && !unlisted.empty() && promises_.passes_gate() && cutoff_.is_confirmed() &&
      outbox_.due(std::max(cutoff_.opened_at(), *local_.caught_up_at) + outbox_.timeouts.settle)) {
    publish_lists(unlisted);
    outbox_.note_step("listed");
  }
  if (!candidates_.held().empty()) speculation_.on_valid_proposal(candidates_.find(candidates_.held().back()));
  gossip_.expect_to_judge_until(speculation_.judging_ends());
  if (follows_votes()) voter_.advance();
  if (follows_votes() && !guard_.votes()) {  // Others may be able to get the block only through this node.
    candidates_.pursue(voter_.consensus().wanted_blocks(), context_->leader(voter_.view()));
  }
  speculation_.advance(gossip_);
}

// Clients wait for the table, so it has the core and the disk to itself for a moment.
void OpenEpoch::advance_until_sealed() {
  gossip_.expect_to_judge_until(speculation_.judging_ends());
  const bool is_served = local_.serves_table_of(context_->epoch());
  sealer_.advance(is_served ? &local_.table->seal.statement : nullptr);
  if (!sealer_.is_done() || (!is_served && context_->floods_tables() && sealer_.table().bytes)) return;
  if (!is_served || !local_.caught_up_at || outbox_.due(local_.table_taken_at + outbox_.timeouts.before_the_bulk))
    commit_seal();
}

void OpenEpoch::publish_lists(const Bitmap& seats) {
  List list = make_list(*context_, local_, pool_, cutoff_.time_to_state());
  const Bitmap named = changes_.name_in(list);
  list.listed |= changes_.relays_queued_for_one_address(named);
  journal_.keep_pooled(Section::kChanges, named);
  // If the epoch was open in time for others, f + 1 of them are in any quorum of lists, and name its timely reports.
  if (cutoff_.opened_too_late() && !reporter_.others_are_reporting()) list.reports = {};
  if (const Bitmap takeovers = guard_.takeovers(); !promises_.are_enough_without(takeovers)) {
    guard_.leave_out(takeovers, list);
  }
  journal_.keep_pooled(Section::kReports, list.reports);
  journal_.keep_pooled(Section::kNonces, list.nonces);
  publisher_.publish_from(seats, {Kind::kList}, Purpose::kList, list);
}

void OpenEpoch::decide(const CertifiedVote& finalization, const std::shared_ptr<const Block>& block) {
  const Epoch epoch = context_->epoch();
  if (block->header.state != context_->state_hash) {
    throw Error("epoch {}: the finalized block follows from another state than this node's", epoch.value);
  }
  const BySection<Bitmap> pooled = pool_.slots_shared_with(block->body);
  for (const Section section : {Section::kReports, Section::kNonces}) {
    for (const std::uint32_t slot : (slots_of(block->body[section]) - pooled[section]).members()) {
      local_.key_watch.on_unknown_part(*context_, roles_, section, *find_part(block->body[section], slot));
    }
  }
  guard_.check_final_parts(block->body, pooled);
  guard_.check_certificate(finalization, voter_.consensus());
  const Decision decision{block->header, finalization.vote.view, finalization.certificate};
  outbox_.note_step("decided");
  gossip_.pass_on(Topic::of(finalization.vote), decision);
  outbox_.store(write_of(Table::kDecision, epoch, decision));
  outbox_.store(write_of(Table::kBlock, epoch, *block));
  if (!roles_.is_member())
    outbox_.commit(Urgency::kSoon);  // Or the table would wait for the block. See Sealer::endorse.
  outbox_.notice(fmt::format("epoch {}: decided in view {}, {} ms after its close, with {} of {} reports", epoch.value,
                             finalization.vote.view.value, (outbox_.now.wall - block->header.closed_at).count(),
                             block->header.reports, block->header.relays));
  stage_ = Stage::kDecided;
  final_block_ = block;
  const Bitmap unverified = slots_of(block->body[Section::kDealings]) - (pooled[Section::kDealings] & dealer_.valid());
  sealer_.begin(block, speculation_.results_for(block, pooled), unverified);
}

void OpenEpoch::note_pledges(const std::vector<Part>& saved_reports) {
  if (!context_->takes_attendance() || saved_reports.empty()) return;
  for (const Part& report : saved_reports) promises_.on_item({Kind::kReport}, report);
  local_.last_pledged_percent = promises_.signed_percent();
}

void OpenEpoch::commit_seal() {
  Head& head = local_.head;
  Outcome& outcome = sealer_.outcome();
  const Statement& statement = outcome.statement;
  const Epoch epoch = statement.epoch;
  head.epoch = epoch + 1;
  if (statement.complete) head.last_complete = epoch;
  if (statement.complete) local_.explain_again = {epoch, sealer_.explain_again()};
  guard_.on_sealed(*final_block_, outcome.next);

  outbox_.store(write_of(Table::kSeal, epoch, *sealer_.seal()));
  outbox_.store(write_of(Table::kOpenings, epoch, sealer_.openings()));
  outbox_.store({{Table::kVerdict, epoch}, std::move(outcome.verdict)});
  outbox_.store(write_of(Table::kSealedAt, epoch, outbox_.now.wall));
  outbox_.store(write_of(Table::kState, head.epoch, outcome.next));
  if (context_->genesis().ends_term(epoch)) {
    outbox_.store(write_of(Table::kCommittee, head.epoch, keys_of(outcome.next.committee)));
  }
  outbox_.store(write_of(Table::kHead, {}, head));
  journal_.erase();

  local_.incomplete_because = statement.complete ? "" : shortfall_of(*context_, final_block_->body);
  note_pledges(final_block_->body[Section::kReports]);
  reporter_.report_fates(slots_of(final_block_->body[Section::kReports]));
  changes_.carry_over(final_block_->body);
  outbox_.count("epochs_sealed");
  outbox_.notice(fmt::format("epoch {}: sealed {} ms after its close, {}", epoch.value,
                             (outbox_.now.wall - statement.closed_at).count(),
                             statement.complete ? "with verdict " + to_hex(statement.verdict) : "incomplete"));
  stage_ = Stage::kSealed;
  outbox_.note_step("sealed");
  outbox_.notice(fmt::format("epoch {}: {}", epoch.value, outbox_.step_times.text(statement.closed_at)));
  const auto lacks_seal = [&](const Progress& theirs) {
    return theirs.epoch == epoch && theirs.stage < Stage::kSealed;
  };
  const bool is_awaited = local_.caught_up_at && !peers_.where(lacks_seal).empty();
  next_epoch_at_ = outbox_.now.steady + (is_awaited ? outbox_.timeouts.before_next_epoch : Milliseconds{});
}

}  // namespace driftway
