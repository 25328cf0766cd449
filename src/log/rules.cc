#include "log/rules.h"

#include "log/past.h"

namespace driftway {

RuleBook RuleBook::released() {
  RuleBook book{old_rules()};
  book.versions.push_back({.draw_schedule = draw_partners,
                           .judge = assess,
                           .explain = explain_assessment,
                           .has_tickets = true,
                           .ignores_replaced_relays = true});
  return book;
}

}  // namespace driftway
