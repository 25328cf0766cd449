// Pins all that each version seals, but for its schedule and scoring, which tests/vectors pins. Those of a released
// version must never change.
#include <gmock/gmock.h>

#include "frozen/rule_book/rule_book.h"
#include "log/tickets.h"
#include "tests/log/chain.h"

namespace driftway::testing {
namespace sealed_bytes_test {
namespace {

RuleBook with_made_up_findings(RuleVersion version) {
  RuleBook book = every_version();
  Rules& rules = book.versions.at(version.value - 1);
  if (version >= kFirstRulesWithAttendance) rules.weights = hash_of("made-up weights", version);
  rules.draw_schedule = [frozen = book.versions.at(1).draw_schedule](const AuditParameters& parameters,
                                                                     std::span<const Auditee> auditees,
                                                                     const Digest& beacon) {
    const Auditee founder{.claim = auditees.front().claim, .standing = KeptStanding::of_founder()};
    return frozen(parameters, std::vector(auditees.size(), founder), beacon);
  };
  rules.judge = [](const AuditParameters&, std::span<const Auditee> auditees, const Draw&, const Measurements&,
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
    report.pledges = chain.context->takes_attendance();
    body[Section::kReports].front() = chain.sign(key_of(0), Purpose::kReport, 0, report);
  }
  return body;
}

std::string hashes_in(const Statement& sealed) {
  return fmt::format("block {}\nverdict {}\ntable {}\nstate {}\nstatement {}\n", to_hex(sealed.block),
                     to_hex(sealed.verdict), to_hex(sealed.table), to_hex(sealed.next_state), to_hex(sealed.hash()));
}

// A day and two epochs, so that the unlisted relay is evicted and the joiners become steady.
std::string hashes_of_a_day(Chain& chain) {
  std::string text = fmt::format("network {}\n", to_hex(encode(chain.network->id)));
  for (std::uint32_t epoch = 0; epoch < 26; ++epoch) {
    const Statement sealed =
        chain
            .close(epoch < 3 ? with_every_kind_of_part(chain, 20 + epoch, 10 + epoch)
                             : chain.body([](std::uint32_t /*seat*/, List& list) { list.listed.remove(0); }))
            .statement;
    if (epoch != 1 && epoch != 25) continue;
    EXPECT_TRUE(sealed.complete);
    text += hashes_in(sealed);
  }
  EXPECT_FALSE(find_relay(chain.context->state.roster, description_of(0).id));
  return text;
}

// Up to the last epoch of these rules, whose statement names the first state of the next.
std::string hashes_of_a_switch(Chain& chain) {
  Statement last;
  for (const RuleVersion from = chain.context->state.rules; chain.context->state.rules == from;) {
    Body body = chain.body();
    for (Part& report : body[Section::kReports]) report = chain.report(report.slot, Microseconds{900}, from + 1);
    last = chain.close(body).statement;
  }
  return hashes_in(last);
}

TEST(SealedBytes, OfVersion3AreReproduced) {
  Chain chain(small_genesis(20, 7, {3}), with_made_up_findings({3}));
  EXPECT_EQ(hashes_of_a_day(chain), R"(network f14b1d1bac0624cb6ebc1c5c8e003cd2fd8d49a572684018f31a33b5eea9f421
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

// The source of release 0.4.0 gives these.
TEST(SealedBytes, OfVersion4AreReproducedUpToTheSwitch) {
  Chain chain(small_genesis(20, 7, {4}), with_made_up_findings({4}));
  EXPECT_EQ(hashes_of_a_day(chain), R"(network 1e3855b39e12e764b782dc4721701c96c5577e0b1c98c2bd93a68941da8f6b63
block 8495c103eedff9f2dddfbbb0b5e44aefa4f3fb715ca82b4388345bf6c2324e6a
verdict 89e54fd10183f71028c65512225318ae742209f9d1c10197fd2a54947c3ea26a
table f6fa6cc0b201dbf00ec9644af00b557efa7404544f4f4def4fa26ee96a6b0d9f
state 4a1c1d89d4e2bfe46c7135bc8c2ea513b79c7b967bdeede89f651362ba1b3669
statement d5ee6c97df5f00310fbe1d9e5305ea92260d977cfc0155e7d314fdb92b0bac1d
block 2313500d171f27edcf374f65b33e2c933d88a329204daba7d7dbb0198045fced
verdict d0a84b4ff125f55f69b2bcb03441894fbfa23047167ab39c1e19c5e935a5bf46
table 801299b72aed8c3e93572ffe869eebaf1d43fa1b0c8258332f753a2244c8d0fc
state d09435748da38c283e94923ea27abbcdf59a6d8f04fd4a53ad89cc770e1c5f13
statement 61eb2bbdb104a184ea59b9d22e2833f9532796e8162bcb2360ee8bc5c512dfbb
)");
  EXPECT_EQ(hashes_of_a_switch(chain), R"(block f6600090f5ec40859b49d29ff626ba6e06d65fe3156b23a4c89c0f07be3fe401
verdict 12d741e00100418e30a81701263b2e95fc70399acf916f40a4a95822ceb4340b
table d0ff658d08ffbde128c798d6c58de5499400ada18ee2a57d1926e2f5d96cb8d9
state 1ec27592597c9a377f29e5f7fd71e3f2be15ac71bab70fd9604ba48f1c6404a4
statement 9ebb4e1c15aa21b3c691781feb4b24519a165736e358de703ee6e282edfb5479
)");
}

TEST(SealedBytes, OfVersion5AreReproducedUpToASwitch) {
  Chain chain(small_genesis(20, 7, {5}), with_made_up_findings({5}));
  EXPECT_EQ(hashes_of_a_day(chain), R"(network 51f1ac7fd0241070e60154d45ab4a662fac8dc234f686dcfd5dc9f0c4e3facf8
block 5c7f7956e43a884a021aa29e940a323e94964bfdb04b7f7a5e834fe2b8c0dbca
verdict 2fd99d160a0ce0c29f6bd626b1e7b18220c2523c155ab67e5fcf297d4161b54a
table 7bf398f2f9b2a29f5cac88eb19f1649fbb7c7cc098d9d761c0a9fb2355d97999
state 2d11bf3924bb77475464b12a149c4026633cbe0081fb0130fbe06dafdcffbf7f
statement bb43505d1bcd9a43c6bb723ea92d156b5bac197832e9d067de4b7fda72a1d76f
block 462a70ba3f757e7953c89fdc8c495752cc3bce03f5783306ce2c0f4b4bec0fc7
verdict a260f31007665424e38ebaf3e00e6db08659f0988a0cf1c37f35ce2da866d3c1
table a117d5a2f362baf10fc6b35e99fc902f3b3ebf04c62ebddca0ebbb19bdc75edd
state c063250af7089ca8439ece51b9cc544979f30cca3c5c4fbffb206c30a241a744
statement 3a96f124502bfdca7fa4ae3c69b764dd4c01ff119f786a7da491b9e5968df517
)");
  EXPECT_EQ(hashes_of_a_switch(chain), R"(block c3564cd895aa8d963dff07e9196ca91ab15a1ea4589643f253b9e44dd4acd008
verdict dbb047a38848c9efbe20363d08b76f2e2fdc6cbb3318ab207ca17e691368f897
table 94b97bd758a5961bc0fa0c5718847dcc26b87ce9f2202d72a1a70bfc87018dcf
state d2d4d8f26c73b6cc4e2bc94a0af4bb990bbb4418e2c36c3048805f1c55ca1778
statement 3b650e53c30ba2c67d84a83fa868e3b2abafd78c943425812450c7966a941745
)");
}

// The attendance that version 5 derives from a state that version 4 sealed.
TEST(SealedBytes, OfTheFirstEpochAfterTheSwitchToVersion5AreReproduced) {
  RuleBook book = with_made_up_findings({4});
  book.versions.at(4) = with_made_up_findings({5}).versions.at(4);
  Chain chain(small_genesis(20, 7, {4}), book);
  chain.close(with_every_kind_of_part(chain, 20, 10));
  hashes_of_a_switch(chain);
  EXPECT_EQ(hashes_in(chain.close().statement),
            R"(block 430c643fa23afb98aca2950fdfd3d02cb5e9936c964823603287e8def8ee1e49
verdict f4207b50d9cc5aee5738f7751c75e7eec47a9a51caa8c3cca0c6a32043df6971
table 5c29dbedb1f90fb77cd857ec313bb6d8c41901050c2810be144d51f844de46f6
state d8eddfe90d466526fd03e58a6b3ba760528c0a9ed77be310d3199b1c040c72f0
statement 2a4e93c8c86cf2bffaa2a9ccbeb8c88b6cd4d644df318dba148640abcc0fcfde
)");
}

// Two records from one base, of which the second continues the first, and the first verdict that follows.
TEST(SealedBytes, OfARestartUnderVersion5AreReproduced) {
  Chain chain(small_genesis(20, 7, {5}), with_made_up_findings({5}));
  chain.close();
  chain.close(with_every_kind_of_part(chain, 20, 10));
  chain.restart(15);
  const RestartProof proof = chain.restart();
  chain.close();
  EXPECT_EQ(fmt::format("record {}\nproof {}\n{}", to_hex(proof.restart.record.hash()), to_hex(hash_of("proof", proof)),
                        hashes_in(chain.close().statement)),
            R"(record 04e51710297a617b6bde5145994ebf9c45babff147519f7dd694066964ea7171
proof b7d2a42ed4c0982b6c7c9dd9fdff2564a22515af8ad7dfba43eaf3ab50ad6ed5
block 4d626c1a97d468727748cfcbf4683ae4a33c06db21f3bb36fec8773fd214dca6
verdict eff08b20389bdf73c0fc52eba97a4e54ed68d5c63e855962dfc13b93ee35b551
table 4b705c3636450a37c752334ea94fc9f22effc016085fd05ff4a12a1ca947fff0
state 35cbbe36eb8940c4469a7a85c94aac028e35d82965024be6fadb8745524d8bcc
statement a507f480be8337e624c2e5f53d3dcae95fcc87ab460a43f8e379870a68b60a84
)");
}

}  // namespace
}  // namespace sealed_bytes_test
}  // namespace driftway::testing
