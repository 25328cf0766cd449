// What the operator does, epoch by epoch. A family fixes its aim; a seed draws the world, its size, places and conduct.
#pragma once

#include "lab/world/aims.h"
#include "lab/world/scenario.h"

namespace driftway {

struct Family {
  std::string_view name;
  std::string_view meaning;
  std::string_view aims;  // The options of three choices.
  std::string_view starts = "founders";
  std::string_view shares = "1 1 1 0.6";
  std::string_view settings;
  bool usual = true;  // The others are played only when named.
};

std::span<const Family> families();

// All that defines a world and a plot.
struct Case {
  std::string family = "spread";
  std::uint64_t seed = 1;
  std::uint32_t relays = 9000;
  std::optional<double> colluding_share;  // By default kPromisedColludingShare, or none if the operator has no aim.
  Settings settings;
  std::shared_ptr<const Routes> mesh;
  bool fixed_roster = false;  // Nobody joins, leaves, changes a claim or is down, so a late attack is by movers.
};

Settings settings_of(const Case& which);  // With those of its family.

class Plot {
 public:
  // These throw Error if there is no such family.
  explicit Plot(const Case& which);
  Plot(const Case& which, Scenario peaceful);  // Among relays of the caller's.

  Epoch begins() const { return begins_; }
  std::optional<Epoch> ends() const { return ends_; }  // The first epoch without those who took part.
  Epoch usual_last_epoch() const { return begins_ + (start_ == "founders" ? 3 : 4); }
  const Settings& choices() const { return choices_.made(); }
  std::size_t helpers() const;  // The colluders who take part, or vouch for those who do.

  // Changes machines and claims before the next roster is fixed, knowing the last verdict (by relay, or empty).
  // The first epoch is 1.
  const Scenario& advance(std::span<const Finding> last = {});

 private:
  struct Member {
    std::uint32_t relay = 0;
    SiteIndex town = 0;
    std::int32_t squad = 0;
    bool lies = false;
  };

  void choose_victims(bool denial);
  SiteIndex outpost_of(SiteIndex town) const;
  void open();
  void begin();
  void settle(const Member& member);
  void hide(std::uint32_t relay, SiteIndex town, bool keep_claim);
  void retry(std::span<const Finding> last);
  Placement scattered(Placement machine);

  Scenario scenario_;
  Choices choices_;
  Dice dice_;
  std::vector<double> crowd_;  // By site: the honest relays at the start.
  Hideouts hideouts_;
  std::vector<Member> members_;
  std::string start_ = "founders";
  Epoch begins_{1};
  std::optional<Epoch> ends_;
  Epoch epoch_;

  // The choices of the same names.
  double haste_ = choices_.number("haste", "1 1 1 0.6 0.6 -1");
  double shy_ = choices_.number("shy", "0 0.5 1");
  std::string tale_ = choices_.word("tale", "echo echo boast withhold");
  bool discreet_ = choices_.number("discreet", "0 0 1") > 0;
  double scatter_ = choices_.number("scatter", "0 0 0.1 0.25");
  bool eager_ = choices_.number("eager", "0 1") > 0;
  std::string dodge_ = choices_.word("dodge", "none");
  double groups_ = choices_.number("groups", "1");
  double outposts_ = choices_.number("outposts", "0");
  bool helped_ = choices_.number("helped", "0 0 1") > 0;
};

inline Scenario first_scenario(const Case& which) { return Plot(which).advance(); }

}  // namespace driftway
