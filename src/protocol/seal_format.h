#pragma once

#include "log/term.h"

namespace driftway {

// Checks the seals of one format of the log, as nodes serve them. Each throws Invalid at what is not genuine.
struct SealFormat {
  Statement (*statement_of)(const Term& term, ByteView seal);
  // Moves `term` on through the page, and tells `passed` of each term that it leaves, with its last statement.
  void (*follow)(Term& term, ByteView handovers, const std::function<void(const Term&, const Statement&)>& passed);

  template <typename AnyHandover>
  static SealFormat of() {
    return {[](const Term& term, ByteView file) {
              const auto seal = decode<decltype(AnyHandover::seal)>(file);
              require(seal.statement.epoch >= term.start && seal.statement.epoch < term.end(),
                      "its seal is of another term");
              seal.check(term.network, term.committee);
              return in_todays_form(seal.statement);
            },
            [](Term& term, ByteView page, const std::function<void(const Term&, const Statement&)>& passed) {
              for (const AnyHandover& handover : decode<std::vector<AnyHandover>>(page)) {
                if (!term.ends_with(handover)) continue;
                const Term outgoing = term;
                term.hand_over(handover);
                passed(outgoing, in_todays_form(handover.seal.statement));
              }
            }};
  }

 private:
  static Statement in_todays_form(const Statement& same) { return same; }
  static Statement in_todays_form(const auto& old) {
    return {old.network,   old.epoch,       old.block,  old.complete,   old.verdict,
            old.closed_at, old.valid_until, old.beacon, old.next_state, old.next_committee};
  }
};

}  // namespace driftway
