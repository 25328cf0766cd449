#include "audit/dispute.h"

#include <algorithm>
#include <limits>
#include <map>

#include "audit/pressure.h"

namespace driftway::scoring {
namespace {

constexpr std::uint32_t kFloodedCountryPercent = 75;
constexpr int kOutsideProofPercent = 50;
constexpr int kClearingRounds = 3;

constexpr std::uint32_t kAlarmingOutcastsPercent = 2;
constexpr std::uint32_t kSpentPercent = 80;  // Of the colluders. With so many cast out, few can be in hiding.
constexpr std::uint32_t kOrdinaryContestedCountries = 3;
constexpr std::uint32_t kWitnessesPerBacker = 3000;  // Under alarm, a founder needs one backer for so many witnesses,
constexpr std::uint32_t kWitnessesPerFurtherBacker = 1500;  // and these more for each further contested country,
constexpr std::uint32_t kWitnessesPerBackerAtMost = 360;    // up to this.

class Dispute {
 public:
  Dispute(const Evidence& evidence, const Consensus& consensus)
      : evidence_(evidence),
        believed_(consensus.voices),
        settlement_{consensus.voices, std::vector<bool>(evidence.relays()),
                    std::vector<std::uint8_t>(evidence.relays())} {}

  void contest_towns(const Pressure& pressure) {
    for (std::uint32_t relay = 0; relay < evidence_.relays(); ++relay) {
      const std::uint32_t sum =
          pressure.by_town[evidence_.towns.town_of[relay]] + evidence_.subjects[relay].standing.pressure / 2;
      if (sum < kContestingPressure) continue;
      set_contested(relay, true);
      settlement_.pressure[relay] = std::min<std::uint32_t>(sum, std::numeric_limits<std::uint8_t>::max());
    }
  }

  // Whoever floods a country also claims its outlying towns, where there may be nobody to object.
  void contest_flooded_countries() {
    const std::map<Country, std::uint32_t> percent = contested_percent_by_country();
    for (std::uint32_t relay = 0; relay < evidence_.relays(); ++relay) {
      const auto found = percent.find(evidence_.subjects[relay].claim.country);
      if (found != percent.end() && found->second > kFloodedCountryPercent) set_contested(relay, true);
    }
  }

  // A town is cleared if witnesses outside the dispute prove most of its believed relays. It may then clear the next.
  void clear_proven_towns() {
    Poll poll(evidence_, settlement_.voices);
    for (int round = 0; round < kClearingRounds; ++round) {
      std::vector<int> lead(evidence_.towns.centres.size());
      for (std::uint32_t relay = 0; relay < evidence_.relays(); ++relay) {
        if (!settlement_.contested[relay] || believed_[relay] == 0) continue;
        lead[evidence_.towns.town_of[relay]] += poll.tally(relay).score_percent >= kOutsideProofPercent ? 1 : -1;
      }
      for (std::uint32_t relay = 0; relay < evidence_.relays(); ++relay) {
        if (lead[evidence_.towns.town_of[relay]] <= 0) continue;
        set_contested(relay, false);
        settlement_.pressure[relay] = 0;
      }
    }
  }

  // A few founders who vouch only for each other look the same whether they are honest or not. They get the benefit of
  // the doubt until lies are seen, and the more countries are found taken over, the larger the groups that lose it.
  void contest_small_groups(const Pressure& pressure) {
    const auto countries = static_cast<std::uint32_t>(std::ranges::count_if(
        contested_percent_by_country(), [](const auto& country) { return country.second >= 50; }));
    const bool budget_is_spent = 100 * (100 * pressure.outcasts / std::max(pressure.witnesses, 1U)) >=
                                 kSpentPercent * evidence_.parameters.colluding_percent;
    const std::uint32_t further = budget_is_spent ? 0 : countries - std::min(countries, kOrdinaryContestedCountries);
    const bool alarm = 100 * pressure.outcasts > kAlarmingOutcastsPercent * pressure.witnesses;
    const std::uint32_t needed =
        std::min(pressure.witnesses / kWitnessesPerBacker + pressure.witnesses * further / kWitnessesPerFurtherBacker,
                 pressure.witnesses / kWitnessesPerBackerAtMost);
    if (!alarm || needed <= 1) return;
    const std::vector<std::uint32_t> backers = Poll(evidence_, settlement_.voices).backers();
    for (std::uint32_t relay = 0; relay < evidence_.relays(); ++relay) {
      if (believed_[relay] > 0 && evidence_.unproven(relay) && backers[relay] < needed) set_contested(relay, true);
    }
  }

  Settlement finish() && { return std::move(settlement_); }

 private:
  void set_contested(std::uint32_t relay, bool contested) {
    settlement_.contested[relay] = contested;
    settlement_.voices[relay] = contested ? 0 : believed_[relay];
  }

  // Of each country's believed relays.
  std::map<Country, std::uint32_t> contested_percent_by_country() const {
    std::map<Country, std::uint32_t> believed;
    std::map<Country, std::uint32_t> percent;
    for (std::uint32_t relay = 0; relay < evidence_.relays(); ++relay) {
      if (believed_[relay] == 0) continue;
      ++believed[evidence_.subjects[relay].claim.country];
      if (settlement_.contested[relay]) percent[evidence_.subjects[relay].claim.country] += 100;
    }
    for (auto& [country, sum] : percent) sum /= believed[country];
    return percent;
  }

  const Evidence& evidence_;
  const Voices& believed_;
  Settlement settlement_;
};

}  // namespace

Settlement settle_disputes(const Evidence& evidence, const Voices& entitled, const Consensus& consensus) {
  const Pressure pressure = weigh_objections(evidence, entitled, consensus);
  Dispute dispute(evidence, consensus);
  dispute.contest_towns(pressure);
  dispute.contest_flooded_countries();
  dispute.clear_proven_towns();
  dispute.contest_small_groups(pressure);
  return std::move(dispute).finish();
}

}  // namespace driftway::scoring
