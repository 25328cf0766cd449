#include "log/rules.h"

#include "log/version5.h"
#include "log/version6.h"

namespace driftway {

RuleBook RuleBook::released() {
  RuleBook book{retired};
  book.versions.resize(kOldestRules.value - 1);
  book.versions.push_back(
      {.draw_schedule = draw_partners,
       .judge = assess,
       .explain = explain_assessment,
       .draw_committee = [](const Roster& roster, Epoch epoch, std::uint32_t seats,
                            const Digest& beacon) { return draw_committee_under({4}, roster, epoch, seats, beacon); },
       .ignores_replaced_relays = true});
  static const Digest kFifthWeights = rule5::Weights::name_of(rule5::Weights::shipped_file());
  book.versions.push_back(fifth_rules(rule5::Weights::shipped(), kFifthWeights));
  static const Digest kSixthWeights = rule6::Weights::name_of(rule6::Weights::shipped_file());
  book.versions.push_back(sixth_rules(rule6::Weights::shipped(), kSixthWeights));
  return book;
}

}  // namespace driftway
