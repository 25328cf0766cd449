// One complete epoch, judged again so that any relay's part in it can be looked up.
//
// A finding depends on whom the whole network believes, so making one costs much of what the verdict did. Each account
// then costs one tally, by the code of the epoch's own rules.
#pragma once

#include "explain/account.h"
#include "explain/offers.h"
#include "explain/relay_lookup.h"
#include "log/archive.h"

namespace driftway {

class EpochAccounts {
 public:
  // The epoch must be complete, and its rules must have `explain`. `next` is the next epoch's state, or null. None of
  // the large arguments outlives its use. `explain_again` is empty, or that of this epoch's Assessment.
  EpochAccounts(std::unique_ptr<Context> context, Body body, Verdict verdict, std::shared_ptr<const State> next,
                const Explain& explain_again = {});
  EpochAccounts(const EpochAccounts&) = delete;
  EpochAccounts& operator=(const EpochAccounts&) = delete;

  Epoch epoch() const { return verdict_.epoch; }
  std::vector<RelayIndex> called(std::string_view name) const {
    return relays_called(verdict_.relays, contacts_, name);
  }
  const Roster& admitted() const { return admitted_; }  // Those that the next epoch's roster adds.
  const Verdict& verdict() const { return verdict_; }
  const std::optional<std::vector<WholeGroup>>& groups() const { return explainer_.groups; }
  Account account_of(RelayIndex relay) const;
  Location location_of(RelayIndex relay) const;  // As of that account, and far quicker.

 private:
  std::shared_ptr<const Network> network_;
  RuleVersion rules_;
  Draw draw_;
  Verdict verdict_;  // As sealed. In step with the roster, as is the next.
  std::vector<Contact> contacts_;
  Bitmap witnesses_;
  Bitmap reported_;
  Measurements measurements_;
  Offers offers_;
  Explainer explainer_;
  Roster admitted_;
};

}  // namespace driftway
