// Whom a relay is to time, for a sender that makes its reports outside the node.
#include "api/accounts.h"
#include "base/quoted_text.h"
#include "http/client/url_text.h"
#include "http/json.h"

namespace driftway {
namespace {

std::shared_ptr<const Context> drawn_again(const EpochAtHand& at_hand) {
  return std::make_shared<const Context>(at_hand.network, at_hand.read<State>(Table::kState, "state"));
}

// Senders ask for the open epoch, whose schedule the node has drawn already.
std::shared_ptr<const Context> context_of(const Call& call, Epoch epoch) {
  std::shared_ptr<const Context> kept = call.view.context.lock();
  if (!kept || kept->epoch() != epoch) {
    if (epoch > call.view.epoch) call.missing(epoch, "state");
    kept = from_shelf(call, epoch, drawn_again);
  }
  if (kept->rules == nullptr) {
    throw HttpError(HttpStatus::kNotFound, "epoch", "this program does not know version {} of the rules",
                    kept->state.rules.value);
  }
  return kept;
}

HttpResponse partners(const Call& call) {
  const std::string id = url_unescaped(call.text("relay"));
  const std::shared_ptr<const Context> held = context_of(call, call.epoch());
  const Context& context = *held;
  const Roster& roster = context.state.roster;
  const std::optional<RelayIndex> relay = find_relay(roster, id);
  if (!relay) {
    throw HttpError(HttpStatus::kNotFound, "relay", "{} is not in the roster of epoch {}", quoted_text(id),
                    context.epoch().value);
  }
  Json list = Json::array();
  for (const RelayIndex partner : context.schedule.partners_of(*relay)) {
    const Entry& entry = roster[partner.value].entry;
    list.push_back({{"relay", partner},
                    {"id", entry.description.id},
                    {"address", to_string(entry.description.addresses)},
                    {"probe_port", entry.description.probe_port},
                    {"key", entry.key}});
  }
  return json_response({{"network", context.network->id},
                        {"epoch", context.epoch()},
                        {"closes_at_ms", unix_ms(context.state.closes_at)},
                        {"rules", context.state.rules},
                        {"relay", *relay},
                        {"partners", std::move(list)}});
}

}  // namespace

void add_partner_routes(Routes& routes) {
  routes.push_back({"GET", "/v1/epochs/{epoch}/partners", Audience::kLocal, partners, {"relay"}});
}

}  // namespace driftway
