#include "log/parts.h"

#include "log/batch.h"
#include "log/tickets.h"

namespace driftway {
namespace {

// Checks all but its signature.
SignedBytes well_formed_report(const Context& context, const Part& part) {
  const auto report = decode<Signed<Report>>(part.bytes);
  const RelayIndex relay = report.body.relay;
  require(context.takes_reports(), "this epoch takes no reports");
  require(report.body.epoch == context.epoch(), "the report is for another epoch");
  require(!report.body.is_short || !context.has_old_form(), "this epoch takes no one-byte round trips");
  require(!report.body.is_short || context.takes_ipv6_alone() ||
              std::ranges::none_of(report.body.round_trips, &RoundTrip::is_ipv6_only),
          "the report marks a round trip that it does not have");
  require(relay.value == part.slot && relay.value < context.state.roster.size(), "the report's relay is wrong");
  require(report.body.round_trips.size() == context.schedule.partners_of(relay).size(),
          "the report does not have one entry for each scheduled partner");
  const ByteView body = ByteView(part.bytes).first(part.bytes.size() - sizeof(Signature));  // Slow to encode again.
  return {context.state.roster[relay.value].entry.key, body, report.signature};
}

// One signature is checked sooner by `verify`, which takes all that honest relays make.
void check_report(const Context& context, const Part& part) {
  const SignedBytes report = well_formed_report(context, part);
  const Scope scope = context.scope(Purpose::kReport);
  require(verify(report.key, scope, report.payload, report.signature) ||
              (context.has_cofactored_reports() && all_hold_cofactored(scope, {&report, 1})),
          "the report's signature is not its relay's");
}

void check_dealing(const Context& context, const Part& part) {
  const auto dealing = checked_from_seat<Dealing>(context, Purpose::kDealing, {part.slot}, part.bytes);
  require(dealing.encrypted.shares.size() == context.keys.size(), "the dealing does not have a share for each seat");
}

void check_list(const Context& context, const Part& part) {
  const auto list = checked_from_seat<List>(context, Purpose::kList, {part.slot}, part.bytes);
  require(std::max(list.reports.bound(), list.listed.bound()) <= context.state.roster.size() &&
              list.nonces.bound() <= nonce_slots(context),
          "the list names a relay outside the roster");
  require(list.listings.has_value() == context.has_old_form() && list.has_short_tags == context.has_short_tags() &&
              (!list.is_tight || has_tight_lists(context)),
          "the list has the form of other rules");
  if (const auto& listings = list.listings) {
    require(listings->size() <= 2 * context.genesis().most_changes, "the list names too many listings");
    return require(std::ranges::adjacent_find(*listings, std::greater_equal{}) == listings->end(),
                   "the list's listings are not ascending");
  }
  const std::vector<ChangeName>& names = list.changes;
  require(std::ranges::adjacent_find(names, std::greater_equal{}, &ChangeName::slot) == names.end() &&
              (names.empty() || names.back().slot < change_slots(context)),
          "the list's changes are not in ascending slots");
  const auto joins = std::ranges::lower_bound(names, context.state.roster.size(), {}, &ChangeName::slot);
  const ChangeQuota quota = ChangeQuota::of(context);
  require(std::cmp_less_equal(joins - names.begin(), quota.of_relays) &&
              std::cmp_less_equal(names.end() - joins, quota.of_joins),
          "the list names too many changes");
}

void check_change(const Context& context, const Part& part) {
  const auto change = decode<Signed<Change>>(part.bytes);
  require(part.slot == change_slot(context, change.body.id()), "the change is in the wrong slot");
  require(change.is_by(signer_of(change.body, context.state.roster), context.scope(Purpose::kChange)),
          "the change's signature is not its relay's");
  change.body.check_succession(context.scope(Purpose::kSuccession));
}

// It stands where later blocks have a ticket.
void check_nonce(const Context& context, const Part& part) {
  const Roster& roster = context.state.roster;
  require(part.slot < roster.size(), "the nonce names no relay of the roster");
  require(decode<Signed<Digest>>(part.bytes).is_by(roster[part.slot].entry.key, context.scope(Purpose::kNonce)),
          "the nonce's signature is not its relay's");
}

}  // namespace

std::size_t nonce_slots(const Context& context) {
  return context.has_tickets() ? slots_of_every_rank(context) : context.state.roster.size();
}

Digest part_hash(ByteView bytes) { return hash_bytes("part", bytes); }

void check_part(const Context& context, Section section, const Part& part) {
  switch (section) {
    case Section::kReports:
      return check_report(context, part);
    case Section::kDealings:
      return check_dealing(context, part);
    case Section::kLists:
      return check_list(context, part);
    case Section::kChanges:
      return check_change(context, part);
    case Section::kNonces:
      return context.has_tickets() ? check_ticket(context, part) : check_nonce(context, part);
  }
}

void check_reports(const Context& context, const std::vector<Part>& all, const Bitmap& trusted) {
  constexpr std::size_t kLeastBatch = 3;  // Fewer are checked sooner one by one.
  constexpr std::size_t kBatch = 128;     // More gain little, and no longer fit the cache.
  std::vector<const Part*> reports;
  for (const Part& report : all) {
    if (!trusted.has(report.slot)) reports.push_back(&report);
  }
  for (std::size_t first = 0; first < reports.size(); first += kBatch) {
    const auto some = std::span(reports).subspan(first, std::min(kBatch, reports.size() - first));
    if (context.has_cofactored_reports() && some.size() >= kLeastBatch) {
      std::vector<SignedBytes> batch;
      for (const Part* report : some) batch.push_back(well_formed_report(context, *report));
      require(all_hold_cofactored(context.scope(Purpose::kReport), batch), "a report's signature is not its relay's");
    } else {
      for (const Part* report : some) check_report(context, *report);
    }
  }
}

bool dealing_is_valid(const Context& context, const Part& checked_dealing) {
  return verify_dealing(context.sharing, {checked_dealing.slot}, body_of<Dealing>(checked_dealing.bytes));
}

}  // namespace driftway
