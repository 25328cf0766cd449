// One complete epoch, judged again so that any relay's part in it can be looked up.
//
// A finding depends on whom the whole network believes, so making one costs much of what the verdict did. Each account
// then costs one tally, by the code of the epoch's own rules.
#pragma once

#include "explain/account.h"
#include "log/archive.h"

namespace driftway {

class EpochAccounts {
 public:
  // The epoch must be complete, and its rules must have `explain`. `next` is the next epoch's state, or null, and is
  // not kept. `explain_again` is empty, or that of this epoch's Assessment.
  EpochAccounts(const std::shared_ptr<const Network>& network, State state, Body body, Verdict verdict,
                std::shared_ptr<const State> next, const Explain& explain_again = {});
  EpochAccounts(const EpochAccounts&) = delete;
  EpochAccounts& operator=(const EpochAccounts&) = delete;

  Epoch epoch() const { return context_.epoch(); }
  const Roster& roster() const { return context_.state.roster; }  // Without what the rule remembers.
  const Roster& admitted() const { return admitted_; }            // Those that the next epoch's roster adds.
  const Verdict& verdict() const { return verdict_; }
  const std::optional<std::vector<WholeGroup>>& groups() const { return explainer_.groups; }
  Account account_of(RelayIndex relay) const;
  Location location_of(RelayIndex relay) const;  // As of that account, and far quicker.

 private:
  Context context_;
  Measurements measurements_;
  Explainer explainer_;
  Verdict verdict_;  // As sealed. In step with the roster.
  Offers offers_{verdict_, context_.state};
  Bitmap reported_;
  Roster admitted_;
};

}  // namespace driftway
