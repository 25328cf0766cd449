// Pins all that version 3 seals, but for its schedule and scoring, which tests/vectors pins. These must never change.
#include <gmock/gmock.h>

#include "frozen/rule_book/rule_book.h"
#include "log/tickets.h"
#include "tests/log/chain.h"

namespace driftway::testing {
namespace sealed_bytes_test {
namespace {

RuleBook with_made_up_findings() {
  RuleBook book = every_version();
  Rules& third = book.versions.at(2);
  third.draw_schedule = [frozen = book.versions.at(1).draw_schedule](const AuditParameters& parameters,
                                                                     std::span<const Auditee> auditees,
                                                                     const Digest& beacon) {
    const Auditee founder{.claim = auditees.front().claim, .standing = KeptStanding::of_founder()};
    return frozen(parameters, std::vector(auditees.size(), founder), beacon);
  };
  third.judge = [](const AuditParameters&, std::span<const Auditee> auditees, const Draw&, const Measurements&,
                   Epoch epoch) {
    Assessment assessment{true};
    for (std::uint32_t relay = 0; relay < auditees.size(); ++relay) {
      const auto turn = static_cast<std::uint8_t>((relay + epoch.value) % 4);
      const Finding verified{.status = Status::kVerified,
                             .reason = Reason::kSupported,
                             .countries = {auditees[relay].claim.country},
                             .margin = turn,
                             .within_km = 500,
                             .basis = turn == 3 ? Basis::kProven : Basis::kOwnTown};
      assessment.findings.push_back(turn == 0 ? Finding{} : verified);
      assessment.standings.push_back({.witness = turn != 0, .memory = Bytes(9, turn)});
      assessment.vouched.push_back(kIpv4);
    }
    return assessment;
  };
  return book;
}

// A join, a departure, an unlisted relay, a report in the short form, and a ticket of each rank.
Body with_every_kind_of_part(const Chain& chain, std::uint32_t joiner, std::uint32_t leaver) {
  const SecretKey& seat = chain.seat_key(0);
  std::vector<Part> tickets;
  for (const TicketRank rank : {TicketRank::kUsual, TicketRank::kReplacement, TicketRank::kReclaim}) {
    const std::uint32_t slot = ticket_slot_of(*chain.context, seat.public_key(), rank).value();
    tickets.push_back(chain.sign(seat, Purpose::kNonce, slot, with_rank({std::uint64_t{joiner} << 8}, rank)));
  }
  Body body = chain.body_with({chain.change(key_of(joiner), {Enrolment::of(key_of(joiner), description_of(joiner))}),
                               chain.change(key_of(leaver), {Departure{description_of(leaver).id}})},
                              kMostSeats, [&](std::uint32_t /*seat*/, List& list) {
                                list.nonces = slots_of(tickets);
                                list.listed.remove(0);
                              });
  body[Section::kNonces] = tickets;
  if (chain.context->takes_reports()) {
    auto report = body_of<Report>(chain.report(0).bytes);
    report.is_short = true;
    body[Section::kReports].front() = chain.sign(key_of(0), Purpose::kReport, 0, report);
  }
  return body;
}

// A day and two epochs, so that the unlisted relay is evicted and the joiners become steady.
TEST(SealedBytes, OfVersion3AreReproduced) {
  Chain chain(small_genesis(20, 7, {3}), with_made_up_findings());
  std::string text = fmt::format("network {}\n", to_hex(encode(chain.network->id)));
  for (std::uint32_t epoch = 0; epoch < 26; ++epoch) {
    const Statement sealed =
        chain
            .close(epoch < 3 ? with_every_kind_of_part(chain, 20 + epoch, 10 + epoch)
                             : chain.body([](std::uint32_t /*seat*/, List& list) { list.listed.remove(0); }))
            .statement;
    if (epoch != 1 && epoch != 25) continue;
    EXPECT_TRUE(sealed.complete);
    text += fmt::format("block {}\nverdict {}\ntable {}\nstate {}\nstatement {}\n", to_hex(sealed.block),
                        to_hex(sealed.verdict), to_hex(sealed.table), to_hex(sealed.next_state), to_hex(sealed.hash()));
  }
  EXPECT_FALSE(find_relay(chain.context->state.roster, description_of(0).id));
  EXPECT_EQ(text, R"(network f14b1d1bac0624cb6ebc1c5c8e003cd2fd8d49a572684018f31a33b5eea9f421
block e1aa8d71abe38a73eaed5f8b0c7d0d8dcb176e5418261ec8948c79ffce400a35
verdict 3431f38be61604ce7997c4511ff33fc0a0c0cdc08d2bf2781ca8e7d53afccaa8
table f2a36cf5dc990347cd0cdbe7414042d07a38eff90ab20ad940a68a547a9f49e1
state 01cebe43366acb6480144093c7b39e226181341612019fd5188388052425cec7
statement fab77ab4e46e91e301c2cba7bc4824c3c9755786f302a4cd4ae876e8a7f6308a
block 71df86704d59e0b06da44810723f2055cc16376c798e4258bda134927da12e1f
verdict 48f44770c93a917eb8a176aba5b16795c7db13d73a4602cdc05cd99b9f2baac3
table ec96187fdf9333cbea925fdf74e75b92c909c800be858e33191a94f45180a4d1
state b2054f174f2c63dacbc1cb3917e9a48dafa12c8fbee98ec9e2f60bf44725e8ae
statement c1d4eeb2cbe395f2d7ab198e2ed9edb314704118f5e5f9704fe0c2557c9f0bea
)");
}

}  // namespace
}  // namespace sealed_bytes_test
}  // namespace driftway::testing
