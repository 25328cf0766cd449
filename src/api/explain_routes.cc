// Why a relay got its finding.
#include "api/account_json.h"
#include "api/accounts.h"
#include "api/verdict_text.h"
#include "explain/relay_lookup.h"
#include "explain/words.h"
#include "http/client/url_text.h"

namespace driftway {
namespace {

// An explanation does not need the history, so one that cannot be read only shortens the spell.
Spell spell_in_history(const Call& call, const Account& account, Epoch epoch) try {
  return call.sources.history->spell(account.relay.id, account.finding.status, epoch);
} catch (const Error&) {
  return {account.finding.status, epoch, Spell::Before::kNotKept};
}

HttpResponse render(const Call& call, Epoch epoch, const std::string& name) {
  const Statement statement = decode<Seal>(call.stored(Table::kSeal, epoch, "seal")).statement;
  const AuditParameters& parameters = call.genesis().audit;
  std::optional<Account> account;
  Words words = words_for_incomplete(epoch);
  Json sharers = Json::array();
  if (statement.complete) {
    const std::shared_ptr<const EpochAccounts> taken = accounts_of(call, epoch);
    const EpochAccounts& accounts = *taken;
    const std::vector<RelayIndex> relays = relays_called(accounts.roster(), name);
    if (relays.empty()) {
      words = words_for_stranger(epoch, !relays_called(accounts.admitted(), name).empty());
    } else if (relays.size() == 1) {
      Account& found = account.emplace(accounts.account_of(relays.front()));
      if (found.finding.status != Status::kVerified) found.spell = spell_in_history(call, found, epoch);
      words = words_for(found);
    } else {
      words = words_for_shared_address(relays.size());
      const Verdict& verdict = accounts.verdict();
      for (const RelayIndex each : relays) {
        sharers.push_back(row_of(verdict.relays[each.value], verdict.findings[each.value]));
      }
    }
  }
  Json answer{{"id", account ? account->relay.id : name},
              {"network", call.sources.network->id},
              {"epoch", epoch},
              {"closed_at_ms", unix_ms(statement.closed_at)},
              {"summary", words.summary},
              {"advice", words.advice},
              {"finding", account ? row_of(account->relay, account->finding) : Json()},
              {"at_address", std::move(sharers)},
              {"history_from", EpochAccounts::history_from(epoch)}};
  answer.update(evidence_json(account.value_or(Account{}), parameters.model));
  return json_response(answer);
}

HttpResponse explanation(const Call& call) {
  const Epoch epoch = call.epoch();
  const std::string id = url_unescaped(call.text("relay"));
  if (id.empty() || id.size() > kLongestId) {
    throw HttpError(HttpStatus::kBadRequest, "relay", "an id or address has 1 to {} characters", kLongestId);
  }
  // There is no end to the ids that can be asked for, so none is current. The history shrinks as epochs are dropped.
  const std::string name = fmt::format("explanation {} {} {}", epoch.value, call.sources.history->revision(), id);
  return call.brief_if_numbered(call.cached(name, false, [&] { return render(call, epoch, id); }));
}

}  // namespace

void add_explain_routes(Routes& routes) {
  routes.push_back({"GET", "/v1/epochs/{epoch}/explanation", Audience::kPublic, explanation, {"relay"}});
}

}  // namespace driftway
