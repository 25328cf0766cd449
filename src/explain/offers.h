// What clients do with each relay when they ask for the country that it claims, and give no other option.
#pragma once

#include <map>
#include <set>

#include "log/state.h"
#include "log/verdict.h"

namespace driftway {

struct Offer {
  bool is_made = false;
  // Of the relays that its country does offer: how many, and the weakest evidence among them.
  std::size_t relays = 0;
  Basis basis = Basis::kNone;
  std::uint16_t within_km = 0;
};

// It runs the clients' own choice, on the table that they download.
class Offers {
 public:
  // Each country takes a pass over the table. If any are named, only their rows may be asked for.
  explicit Offers(const Verdict& table, const std::set<Country>& only = {});
  Offers(Verdict verdict, const State& of_its_epoch, const std::set<Country>& only = {});

  Offer of(std::size_t row) const;

 private:
  std::vector<Country> claimed_;  // By row, as is the next.
  std::vector<bool> is_offered_;
  std::map<Country, Offer> by_country_;
};

}  // namespace driftway
