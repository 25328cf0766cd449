// Why a relay got its finding.
#include "api/accounts.h"
#include "api/explanation_json.h"
#include "http/client/url_text.h"

namespace driftway {
namespace {

// An explanation does not need the history, so one that cannot be read only shortens its past.
void add_past(const Call& call, Epoch epoch, Account& account) {
  const history::Index& index = *call.sources.history;
  const Finding& finding = account.finding;
  if (finding.status != Status::kVerified) account.spell = {finding.status, epoch, Spell::Before::kNotKept};
  try {
    if (account.spell) account.spell = index.spell(account.relay.id, finding.status, epoch);
    account.history = index.findings(account.relay.id, {history_from(epoch), epoch});
  } catch (const Error&) {
    account.history.clear();
  }
  const Gaps gaps = call.gaps();  // The history may have yet to learn of a restart.
  std::erase_if(account.history, [&](const PastFinding& past) { return gaps.that_skips(past.epoch) != nullptr; });
  account.history.push_back({epoch, finding.status, finding.reason, finding.score_percent, finding.basis});
}

HttpResponse render(const Call& call, Epoch epoch, const std::string& name) {
  const Statement statement = decode<Seal>(call.stored(Table::kSeal, epoch, "seal")).statement;
  const std::shared_ptr<const EpochAccounts> accounts = statement.complete ? accounts_of(call, epoch) : nullptr;
  Json answer = explanation_json(call.genesis().audit.model, statement, accounts.get(), name,
                                 [&](Account& account) { add_past(call, epoch, account); });
  for (const Gaps gaps = call.gaps(); const Gap& gap : gaps.all) {
    const Epoch first = gap.record.base + 1;
    const Epoch end = gap.record.first_epoch();
    if (first < end && history_from(epoch) < end && end <= epoch)
      answer["skipped"].push_back(Json::array({first, end - 1}));
  }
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
