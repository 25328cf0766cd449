#include "log/outcome.h"

#include "log/inclusion.h"
#include "log/rule_failure.h"
#include "log/table.h"

namespace driftway {
namespace {

Verdict make_verdict(const Context& context, const Header& header, Judgement& judgement) {
  Verdict verdict{.network = header.network,
                  .epoch = header.epoch,
                  .complete = judgement.complete,
                  .closed_at = header.closed_at,
                  .enrolled = header.relays,
                  .directory_size = header.directory_size,
                  .findings = std::move(judgement.findings)};
  if (!verdict.complete) return verdict;
  for (std::size_t relay = 0; relay < context.state.roster.size(); ++relay) {
    const Description& listed = context.state.roster[relay].entry.description;
    const bool verified = verdict.findings[relay].status == Status::kVerified;
    verdict.relays.push_back({listed.id, verified ? listed.addresses.only(judgement.vouched[relay]) : listed.addresses,
                              listed.claim, listed.mirror_port});
  }
  return verdict;
}

// A relay that Driftway has dropped stays in the roster for a day, but clients must not be offered it. One close is
// let pass, so that a directory that was wrong for a moment costs nothing.
void withhold_unlisted(Judgement& judgement, const Roster& roster, const Bitmap& unlisted) {
  if (!judgement.complete) return;
  for (const std::uint32_t relay : unlisted.members()) {
    Finding& finding = judgement.findings[relay];
    if (roster[relay].arrears == 0 || finding.status != Status::kVerified) continue;
    finding = {Status::kUnverified, Reason::kUnlisted, finding.score_percent, finding.estimate, finding.countries};
    judgement.standings[relay].verified_since.reset();
  }
}

// `next` holds the epoch's own roster and former relays.
void advance_roster(State& next, const Context& context, const Body& body, const Judgement& judgement,
                    const Bitmap& unlisted) {
  Roster& roster = next.roster;
  for (std::uint32_t relay = 0; judgement.complete && relay < roster.size(); ++relay) {
    if (!context.suspended.has(relay)) roster[relay].standing = judgement.standings[relay];
    roster[relay].standing.verified_since = judgement.standings[relay].verified_since;
  }
  // A relay in arrears drops out of the committee's pool, or an operator that swaps its ids would have every set in it.
  for (const std::uint32_t relay : (slots_of(body[Section::kReports]) - unlisted).members()) {
    if (roster[relay].arrears == 0) roster[relay].last_report = context.epoch();
  }
  std::vector<Change> changes;
  for (const Part& change : body[Section::kChanges]) changes.push_back(body_of<Change>(change.bytes));
  change_roster(roster, next.former, unlisted, changes, context.genesis().most_changes, context.rules->changes);
  context.rules->expire_stated(roster, context.state.roster, next.epoch);
}

Signals signals_of(const Context& context, const Body& body, const Committee& next_committee, bool complete) {
  std::set<PublicKey> ready;
  for (const Part& report : body[Section::kReports]) {
    if (body_of<Report>(report.bytes).newest_rules > context.state.rules) {
      ready.insert(context.state.roster[report.slot].entry.key);
    }
  }
  const auto seats = std::ranges::count_if(next_committee, [&](const Entry& seat) { return ready.contains(seat.key); });
  const Epoch next_epoch = context.epoch() + 1;
  return {.next_epoch = next_epoch,
          .proposed = {context.state.rules + 1, next_epoch + context.genesis().upgrade_notice_epochs},
          .complete = complete,
          .enrolled = context.state.roster.size(),
          .reports = body[Section::kReports].size(),
          .ready = ready.size(),
          .quorum_is_ready = std::cmp_greater_equal(seats, Thresholds{next_committee.size()}.quorum())};
}

EncryptedShares sum_of(std::span<const Part> parts) {
  std::vector<Dealing> dealings;
  for (const Part& dealing : parts) dealings.push_back(body_of<Dealing>(dealing.bytes));
  return sum_dealings(dealings);
}

}  // namespace

Measurements measurements_of(const Context& context, const Body& body) {
  Measurements measurements(context.schedule.partners.size());
  for (const Part& report : body[Section::kReports]) {
    auto read = body_of<Report>(report.bytes);
    // A program that knows only version 1 means a slow answer by these, which must not be taken for a quick one.
    if (read.newest_rules == RuleVersion{1} && context.state.rules != RuleVersion{1}) {
      std::ranges::replace_if(read.round_trips, &RoundTrip::is_ipv4_only, RoundTrip{RoundTrip::kSlowest});
    }
    std::ranges::copy(read.round_trips, measurements.begin() + context.schedule.first[report.slot]);
  }
  return measurements;
}

Judged judgement_of(const Context& context, const Measurements& measurements) {
  if (!context.takes_reports() || context.schedule_failure) return {.failure = context.schedule_failure};
  Judged judged;
  judged.failure = rule_failure_of([&] {
    judged.judgement = context.rules->judge(context.genesis().audit, context.subjects(), context.schedule, measurements,
                                            context.epoch());
  });
  return judged;
}

Ruling rule_on(const Context& context, const Block& block) {
  return rule_on(context, block, judgement_of(context, measurements_of(context, block.body)).judgement);
}

Ruling rule_on(const Context& context, const Block& block, Judgement judgement) {
  const State& state = context.state;
  State next{.epoch = state.epoch + 1,
             .previous_block = block.header.hash(),
             .closes_at = block.header.next_close,
             .rules = state.rules,
             .committee = next_committee_of(*context.network, state),
             .roster = state.roster,
             .former = state.former};
  const Bitmap unlisted = inclusion_of(context, block.body[Section::kLists]).unlisted;
  withhold_unlisted(judgement, state.roster, unlisted);
  Verdict verdict = make_verdict(context, block.header, judgement);
  Bytes verdict_bytes = encode(verdict);
  Verdict table = table_of(std::move(verdict), state.roster, state.rules);
  const Digest table_hash = verdict_hash(encode(table));
  remember_table(next.roster, std::move(table));
  advance_roster(next, context, block.body, judgement, unlisted);
  next.upgrade =
      context.rules->upgrade_after(state.upgrade, signals_of(context, block.body, next.committee, judgement.complete));
  if (next.upgrade && next.upgrade->starts == next.epoch) next.rules = std::exchange(next.upgrade, {})->version;
  return {judgement.complete, std::move(verdict_bytes), std::move(next), table_hash};
}

EncryptedShares summed_dealings(const Body& body) { return sum_of(body[Section::kDealings]); }

Digest checked_beacon(const Block& block, const Openings& openings) {
  require(recipients_hash(openings.recipients) == block.header.recipients, "the openings are for other recipients");
  return checked_beacon(block.header.network, block.header.epoch, block.body[Section::kDealings], openings);
}

Digest checked_beacon(const NetworkId& network, Epoch epoch, std::span<const Part> dealings, const Openings& openings) {
  const std::size_t seats = openings.recipients.size();
  const Sharing sharing{network, epoch, openings.recipients,
                        static_cast<std::uint32_t>(Thresholds{seats}.one_honest())};
  require(openings.shares.size() == sharing.threshold, "there are not f+1 openings");
  const EncryptedShares sum = sum_of(dealings);
  std::map<Seat, Opening> by_seat;
  for (const auto& [seat, opening] : openings.shares) {
    require(seat.value < seats && by_seat.emplace(seat, opening).second, "an opening's seat is wrong");
    require(verify_opening(sharing, sum, seat, opening), "an opening's proof is wrong");
  }
  return reveal_beacon(sharing, by_seat);
}

Outcome conclude(const Context& context, const Header& header, Ruling ruling, const Digest& beacon) {
  ruling.next.beacon = beacon;
  const Statement statement{
      .network = header.network,
      .epoch = header.epoch,
      .block = header.hash(),
      .complete = ruling.complete,
      .verdict = verdict_hash(ruling.verdict),
      .closed_at = header.closed_at,
      .valid_until = header.closed_at + context.genesis().valid_epochs * context.genesis().epoch_length,
      .beacon = beacon,
      .next_state = ruling.next.hash(),
      .next_committee = header.next_committee,
      .table = ruling.table};
  return {statement, std::move(ruling.verdict), std::move(ruling.next)};
}

}  // namespace driftway
