// What colluders do about a restart. They keep no floor, and answer each peer in its own terms.
#include "lab/sim/adversary.h"
#include "lab/tricks/forgery.h"

namespace driftway::sim {
namespace {

class RestartAttacker final : public SimulatedAttacker {
 public:
  using SimulatedAttacker::SimulatedAttacker;

 private:
  bool on_event(Event& /*event*/) override { return true; }
  bool on_incoming(LinkId link, const Message& message) override;
  bool on_outgoing(LinkId /*link*/, Message& /*message*/) override { return true; }

  void greet(LinkId link, Epoch theirs);

  std::set<std::pair<LinkId, Epoch>> pledged_;
  std::set<std::pair<LinkId, Epoch>> offered_;
};

void RestartAttacker::greet(LinkId link, Epoch theirs) {
  const Context* context = adversary_.context(theirs);
  if (context == nullptr) return;
  if (adversary_.pledges_for_all && pledged_.emplace(link, theirs).second) {
    send(link, Forger(*context, machine_.installation.settings, dice_).pledges());
  }
  for (const auto& [first, proof] : adversary_.shown_restarts) {
    if (first <= theirs || !offered_.emplace(link, first).second) continue;
    return send(link, Restarted{{{proof.restart.record.base, first}}});
  }
}

bool RestartAttacker::on_incoming(LinkId link, const Message& message) {
  if (const auto* progress = std::get_if<Progress>(&message)) greet(link, progress->epoch);
  const auto* request = std::get_if<GetRestart>(&message);
  if (request != nullptr && adversary_.shown_restarts.contains(request->epoch)) {
    send(link, RestartPage{request->epoch, 0, encode(adversary_.shown_restarts.at(request->epoch))});
    return false;
  }
  const auto* theirs = std::get_if<Endorsements>(&message);
  if (theirs == nullptr) return true;
  Endorsements reply{theirs->epoch, theirs->record, {}, {}, static_cast<std::uint8_t>(theirs->replies_left / 2)};
  if (adversary_.endorses_all && adversary_.simulation.promises.records().contains(theirs->record)) {
    const RestartRecord& record = adversary_.simulation.promises.records().at(theirs->record).record;
    for (const auto& [place, signature] : adversary_.endorsements_of(record)) {
      reply.signatures.push_back({place, signature});
    }
  }
  if (theirs->replies_left != 0) send(link, reply);  // It claims to hold nothing, so that it is sent all.
  return false;
}

}  // namespace

std::map<std::uint32_t, Signature> Adversary::endorsements_of(const RestartRecord& record) const {
  const Context& stalled = *context(record.stalled_epoch());
  std::map<std::uint32_t, Signature> signatures;
  for (std::uint32_t place = 0; place < stalled.electorate.keys.size(); ++place) {
    const PublicKey& key = stalled.electorate.keys[place];
    if (!stalled.electorate.has(place) || !colludes(key)) continue;
    const Scope scope = endorsement_scope(stalled.network->id, record);
    signatures.emplace(place, simulation.population.secret_of(key).sign(scope, encode(record.hash())));
  }
  return signatures;
}

void Adversary::show_restart(const PromiseWatch::Endorsed& endorsed) {
  const RestartRecord& record = endorsed.record;
  std::map<std::uint32_t, Signature> by_place = endorsements_of(record);
  by_place.insert(endorsed.signatures.begin(), endorsed.signatures.end());
  Restart restart{record};
  std::vector<Signature> signatures;
  for (const auto& [place, signature] : by_place) {
    restart.endorsers.add(place);
    signatures.push_back(signature);
  }
  const Context& after_base = *context(record.base + 1);
  restart.endorsements = Aggregate::of(signatures, after_base.electorate.keys, restart.endorsers, record.hash());
  const bool is_valid = after_base.electorate.is_quorum(restart.endorsers);
  note(fmt::format("colluders show a restart from epoch {} to {}, {} a quorum", record.base.value,
                   record.first_epoch().value, is_valid ? "with" : "without"));
  ++simulation.timeline.counts[is_valid ? "trick: a withheld restart is shown" : "trick: a false restart is shown"];
  const EpochRecord& base = simulation.reference[record.base];
  shown_restarts[record.first_epoch()] = RestartProof::of(
      std::move(restart), {base.statement.value(), base.certificate}, base.context->keys, after_base.state);
}

std::unique_ptr<Protocol> make_restart_attacker(Adversary& adversary, Machine& machine,
                                                std::unique_ptr<Protocol> inner) {
  return std::make_unique<RestartAttacker>(adversary, machine, std::move(inner));
}

}  // namespace driftway::sim
