#include "log/rules.h"

#include "past/rule1/rule1.h"

namespace driftway {

RuleBook RuleBook::released() {
  const std::array<Rules, kNewestRules.value> versions{
      Rules{draw_schedule, rule1::judge, rule1::explain, rule1::draw_committee, rule1::suspended_relays,
            ChangeRules{.remember = rule1::remember, .new_listing_clears_arrears = false}, rule1::expire_stated,
            rule1::upgrade_after},
      Rules{draw_schedule, judge, explain}};
  return {{versions.begin(), versions.end()}};
}

}  // namespace driftway
