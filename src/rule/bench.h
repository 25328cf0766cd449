// Who is a juror, and in which towns enough of them are for a jury to *sit*. jury.h says what follows from that.
#pragma once

#include "rule/losses.h"

namespace driftway::rule6 {

enum class Seat : std::uint8_t {
  kNone,
  kBereft,  // It has lost a fifth of its town.
  kUneasy,  // It has lost fewer, but more than chance takes, and it is not the only one.
  kDissenting,
  kOnDuty,  // It was a juror within a day, and still has lost some, or cannot say.
};

// What it is made from must outlive it.
class Bench {
 public:
  struct Town {
    std::uint32_t witnesses = 0;
    std::uint32_t main_party = 0;
    std::uint32_t placed = 0;  // Of the main party.
    std::int16_t bearing = 0;  // The main party's.
    bool has_rift = false;     // A bereft juror is still quick with a third of the town, or with another like it.
    bool sits = false;
    std::int16_t best_juror = 0;  // The highest bearing among them, if they sit.
  };

  Bench(const Evidence& evidence, std::span<const Footing> footings, const Losses& losses);

  Seat seat(std::uint32_t relay) const { return seats_[relay]; }
  const Town& town(std::uint32_t relay) const { return towns_[evidence_.town_of(relay)]; }

 private:
  void count_parties();
  Seat seat_of(std::uint32_t relay) const;
  void dismiss_implausible();
  void dismiss_the_lone_uneasy();
  void find_rifts();
  std::uint32_t weight_of_the_bereft() const;
  std::uint64_t unusual_share() const;
  void open_sittings();

  const Evidence& evidence_;
  std::span<const Footing> footings_;
  const Losses& losses_;
  std::vector<Town> towns_;
  std::vector<Seat> seats_;  // By relay.
};

}  // namespace driftway::rule6
