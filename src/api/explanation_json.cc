#include "api/explanation_json.h"

#include "api/account_json.h"
#include "api/verdict_text.h"
#include "explain/relay_lookup.h"
#include "explain/words.h"

namespace driftway {

Json explanation_json(const LatencyModel& model, const Statement& statement, const EpochAccounts* accounts,
                      const std::string& name, const std::function<void(Account&)>& add_past) {
  const Epoch epoch = statement.epoch;
  std::optional<Account> account;
  Words words = words_for_incomplete(epoch);
  Json sharers = Json::array();
  if (accounts != nullptr) {
    const std::vector<RelayIndex> relays = accounts->called(name);
    if (relays.empty()) {
      words = words_for_stranger(epoch, !relays_called(accounts->admitted(), name).empty());
    } else if (relays.size() == 1) {
      Account& found = account.emplace(accounts->account_of(relays.front()));
      if (add_past) add_past(found);
      words = words_for(found);
    } else {
      words = words_for_shared_address(relays.size());
      const Verdict& verdict = accounts->verdict();
      for (const RelayIndex each : relays) {
        sharers.push_back(row_of(verdict.relays[each.value], verdict.findings[each.value]));
      }
    }
  }
  Json answer{{"id", account ? account->relay.id : name},
              {"network", statement.network},
              {"epoch", epoch},
              {"closed_at_ms", unix_ms(statement.closed_at)},
              {"summary", words.summary},
              {"advice", words.advice},
              {"finding", account ? row_of(account->relay, account->finding) : Json()},
              {"at_address", std::move(sharers)},
              {"history_from", history_from(epoch)}};
  answer.update(evidence_json(account.value_or(Account{}), model));
  return answer;
}

}  // namespace driftway
