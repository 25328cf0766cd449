// One complete epoch, judged again so that any relay's part in it can be looked up.
//
// A finding depends on whom the whole network believes, so making one costs as much as the verdict did. Each account
// then costs one tally, by the rule's own code.
#pragma once

#include <set>

#include "api/account.h"
#include "audit/vote.h"
#include "log/archive.h"

namespace driftway {

class Casebook {
 public:
  static constexpr std::uint32_t kHistoryEpochs = 48;
  static constexpr RuleVersion kRules{1};  // Those that it can explain.

  // The epoch must be complete, and under kRules. `archive` gives the history, and is not kept.
  Casebook(const std::shared_ptr<const Network>& network, State state, const Body& body, const Archive& archive);
  Casebook(const Casebook&) = delete;
  Casebook& operator=(const Casebook&) = delete;

  Epoch epoch() const { return context_.epoch(); }
  std::optional<Account> account_of(std::string_view id) const;                  // Empty if it was not in the roster.
  bool admitted(const std::string& id) const { return admitted_.contains(id); }  // To the next epoch's roster.

 private:
  Audited audited(std::uint32_t relay) const;
  void read_history(const Archive& archive);

  Context context_;
  std::vector<Subject> subjects_;
  Measurements measurements_;
  Judgement judgement_;
  scoring::Evidence evidence_;
  Bitmap reported_;
  std::vector<std::vector<PastFinding>> histories_;  // By relay.
  std::set<std::string> admitted_;
};

}  // namespace driftway
