#include "log/rules.h"

#include "log/past.h"

namespace driftway {

RuleBook RuleBook::released() {
  RuleBook book{old_rules()};
  book.versions.push_back(
      {.draw_schedule = draw_partners,
       .judge = assess,
       .explain = explain_assessment,
       .draw_committee = [](const Roster& roster, Epoch epoch, std::uint32_t seats,
                            const Digest& beacon) { return draw_committee_under({4}, roster, epoch, seats, beacon); },
       .has_tickets = true,
       .ignores_replaced_relays = true});
  return book;
}

}  // namespace driftway
