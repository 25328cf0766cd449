#include "log/outcome.h"

#include "log/inclusion.h"
#include "log/next_state.h"
#include "log/table.h"

namespace driftway {
namespace {

Verdict make_verdict(const Context& context, const Header& header, Assessment& judgement) {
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
void withhold_unlisted(Assessment& judgement, const Context& context, const Bitmap& unlisted) {
  if (!judgement.complete) return;
  for (const std::uint32_t relay : unlisted.members()) {
    Finding& finding = judgement.findings[relay];
    const bool was_warned = context.rules->changes.listing.has_had_its_warning(context.state.roster[relay]);
    if (!was_warned || finding.status != Status::kVerified) continue;
    finding = {Status::kUnverified, Reason::kUnlisted, finding.score_percent, finding.estimate, finding.countries};
    judgement.standings[relay].verified_since.reset();
  }
}

}  // namespace

Ruling rule_on(const Context& context, const Block& block) {
  return rule_on(context, block, judgement_of(context, measurements_of(context, block.body)).judgement);
}

Ruling rule_on(const Context& context, const Block& block, Assessment judgement) {
  judgement.judge_again = {};  // To make room for the next state.
  const State& state = context.state;
  const Bitmap unlisted = unlisted_by(context, block.body[Section::kLists]);
  withhold_unlisted(judgement, context, unlisted);
  Verdict verdict = make_verdict(context, block.header, judgement);
  Bytes verdict_bytes = encode(verdict);
  Roster roster = state.roster;
  remember_findings(roster, verdict, state.rules);
  auto table = std::make_shared<const Bytes>(encode(table_of(std::move(verdict), state.roster, state.rules)));
  State next = state_after(context, block, judgement, unlisted, std::move(roster));
  return {judgement.complete, std::move(verdict_bytes), std::move(next), verdict_hash(*table), table};
}

Outcome conclude(const Context& context, const Header& header, Ruling ruling, const Digest& beacon) {
  add_beacon(ruling.next, context, beacon);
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
