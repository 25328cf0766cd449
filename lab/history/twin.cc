#include "lab/history/twin.h"

#include "lab/cluster/evasion.h"

namespace driftway::lab {
namespace {

constexpr std::size_t kOutliers = 1000;  // One in so many times is late beyond the noise, even with no fault.

// The draw's panels, strangers and jurors, with its relays renumbered. Those with no number are left out.
Draw roles_among(Draw draw, std::span<const std::optional<RelayIndex>> numbers, std::size_t relays) {
  const auto renumber = [&](std::uint32_t& relay) {
    if (relay != Draw::kNobody) relay = numbers[relay].value_or(RelayIndex{Draw::kNobody}).value;
  };
  for (std::vector<Pair>* pairs : {&draw.strangers, &draw.jurors}) {
    for (Pair& pair : *pairs) {
      renumber(pair.a);
      renumber(pair.b);
    }
    std::erase_if(*pairs, [](Pair pair) { return std::max(pair.a, pair.b) == Draw::kNobody; });
  }
  Draw::Panel vacant;
  vacant.fill(Draw::kNobody);
  std::vector<Draw::Panel> panels(draw.panels.empty() ? 0 : relays, vacant);
  for (std::size_t relay = 0; relay < draw.panels.size(); ++relay) {
    std::ranges::for_each(draw.panels[relay], renumber);
    if (const std::optional<RelayIndex> number = numbers[relay]) panels[number->value] = draw.panels[relay];
  }
  draw.panels = std::move(panels);
  return draw;
}

}  // namespace

Twin::Twin(const Layout& layout, const Genesis& genesis, const std::vector<std::uint32_t>& unhosted, Epoch first_fault,
           std::uint32_t draw, Pairs pairs)
    : layout_(layout), founders_(genesis.founders), first_fault_(first_fault), draw_(draw), pairs_(pairs) {
  for (std::uint32_t relay = 0; relay < founders_.size(); ++relay) {
    const Description& listed = founders_[relay].entry.description;
    const Evasion evasion = evasion_of(layout, relay);
    subjects_.push_back({listed.claim, listed.addresses.families(), founders_[relay].standing});
    runs_.push_back(std::ranges::count(unhosted, relay) == 0 && evasion != Evasion::kUnsendableAddress);
  }
}

Twin::Evidence Twin::among_founders(const Context& context, const Measurements& measurements) const {
  const Schedule& schedule = context.schedule;
  std::vector<std::optional<RelayIndex>> as_founder;
  for (const Relay& relay : context.state.roster) as_founder.push_back(find_relay(founders_, relay.id()));
  Evidence evidence{.draw = roles_among(context.draw, as_founder, founders_.size())};
  evidence.draw.schedule = {.first = {0}};
  std::vector<RelayIndex> partners;
  for (const Relay& founder : founders_) {
    if (const std::optional<RelayIndex> relay = find_relay(context.state.roster, founder.id())) {
      for (std::uint32_t entry = schedule.first[relay->value]; entry < schedule.first[relay->value + 1]; ++entry) {
        const std::optional<RelayIndex> partner = as_founder[schedule.partners[entry].value];
        if (!partner) continue;
        partners.push_back(*partner);
        evidence.measurements.push_back(measurements[entry]);
      }
    }
    evidence.draw.schedule.first.push_back(static_cast<std::uint32_t>(evidence.measurements.size()));
  }
  evidence.draw.schedule.partners = SharedList(std::move(partners));
  return evidence;
}

// A pair that the run lacks is left unasked, and so is mended.
Twin::Evidence Twin::with_own_pairs(const Context& context, Evidence run) const {
  const auto drawn_by = [&](const Digest& beacon) {
    return context.rules->draw_schedule(context.genesis().audit, subjects_, beacon);
  };
  const Schedule alike = drawn_by(context.state.beacon).schedule;
  if (alike.first == run.draw.schedule.first && alike.partners == run.draw.schedule.partners) return run;
  Evidence own{.draw = drawn_by(hash_of("twin", context.state.beacon, draw_))};
  for (RelayIndex relay; relay.value < founders_.size(); ++relay.value) {
    const std::span<const RelayIndex> timed = run.draw.schedule.partners_of(relay);
    for (const RelayIndex partner : own.draw.schedule.partners_of(relay)) {
      const auto found = std::ranges::find(timed, partner);
      own.measurements.push_back(found == timed.end()
                                     ? RoundTrip{}
                                     : run.draw.schedule.part_of(run.measurements, relay)[found - timed.begin()]);
    }
  }
  return own;
}

RoundTrip Twin::due(std::uint32_t prober, std::uint32_t target, Epoch epoch) const {
  if (!runs_[prober] || !reports(evasion_of(layout_, prober))) return {};
  const Scenario& scenario = layout_.scenario(epoch);
  const bool is_there = runs_[target] && answers(evasion_of(layout_, target));
  const std::optional<double> probe_ms = is_there ? scenario.probe_ms(prober, target, epoch) : std::nullopt;
  return scenario.reported(prober, target, probe_ms ? round_trip_of(*probe_ms) : RoundTrip{RoundTrip::kNoAnswer},
                           epoch);
}

void Twin::note_noise(const Evidence& evidence, Epoch epoch) {
  const Schedule& schedule = evidence.draw.schedule;
  for (std::uint32_t prober = 0; prober < founders_.size(); ++prober) {
    if (layout_.scenario().cast[prober].colludes) continue;
    for (std::uint32_t entry = schedule.first[prober]; entry < schedule.first[prober + 1]; ++entry) {
      const RoundTrip got = evidence.measurements[entry];
      const RoundTrip least = due(prober, schedule.partners[entry].value, epoch);
      if (got.answered() && least.answered()) noise_.push_back(got.time() - least.time());
    }
  }
  std::ranges::sort(noise_);
}

// A mended time gets the run's usual noise, since a few relays are verified only without any. Colluders make theirs up.
void Twin::mend(Evidence& evidence, Epoch epoch) const {
  if (noise_.empty()) throw Error("nothing was measured before the first fault");
  const std::size_t usual = noise_.size() - noise_.size() / kOutliers;
  const Schedule& schedule = evidence.draw.schedule;
  for (std::uint32_t prober = 0; prober < founders_.size(); ++prober) {
    for (std::uint32_t entry = schedule.first[prober]; entry < schedule.first[prober + 1]; ++entry) {
      const std::uint32_t target = schedule.partners[entry].value;
      const RoundTrip least = due(prober, target, epoch);
      RoundTrip& got = evidence.measurements[entry];
      if (!least.asked()) continue;
      if (!least.answered() || layout_.scenario().cast[prober].colludes) {
        got = least;
      } else if (!got.answered() || std::chrono::abs(got.time() - least.time()) > noise_[usual - 1]) {
        got = RoundTrip::of(least.time() + noise_[Dice{draw_, epoch.value, prober, target}.below(usual)]);
      }
    }
  }
}

std::vector<Finding> Twin::judge(const Context& context, const Measurements& measurements) {
  Evidence evidence = among_founders(context, measurements);
  if (context.epoch() < first_fault_) {
    note_noise(evidence, context.epoch());
  } else {
    if (pairs_ == Pairs::kOwn) evidence = with_own_pairs(context, std::move(evidence));
    mend(evidence, context.epoch());
  }
  Assessment judgement =
      context.rules->judge(context.genesis().audit, subjects_, evidence.draw, evidence.measurements, context.epoch());
  for (std::size_t relay = 0; relay < subjects_.size(); ++relay) subjects_[relay].standing = judgement.standings[relay];
  return std::move(judgement.findings);
}

}  // namespace driftway::lab
