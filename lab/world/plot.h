// What the operator does, epoch by epoch. A family fixes its aim; a seed draws the world, its size, places and conduct.
#pragma once

#include "lab/world/aims.h"
#include "lab/world/families.h"
#include "lab/world/scenario.h"

namespace driftway {

// Where a colluder who will take part is before the attack begins.
enum class Waiting : std::uint8_t {
  kElsewhere,  // Truthful, wherever it was drawn. It then takes a new key.
  kUnlisted,
  kInTown,
  kInTownSoon,  // It joins there in the second epoch.
  kAtHost,      // Truthful, at the host from which it will lie. It keeps its key.
};

// A value of the choice `start`.
struct Start {
  std::string_view name = "founders";
  Waiting liars = Waiting::kElsewhere;
  Waiting escorts = Waiting::kElsewhere;
};

class Plot {
 public:
  // These throw Error if there is no such family.
  explicit Plot(const Case& which);
  Plot(const Case& which, Scenario peaceful);  // Among relays of the caller's.

  bool attacks() const { return choices().at("aim") != "none"; }
  Epoch first_scored() const { return first_scored_; }  // The epochs before it only age the network.
  Epoch begins() const { return begins_; }
  std::optional<Epoch> ends() const { return ends_; }  // The first epoch without those who took part.
  Epoch usual_last_epoch() const;
  const Settings& choices() const { return choices_.made(); }
  std::size_t helpers() const;  // The colluders who take part, or vouch for those who do.

  // Changes machines and claims before the next roster is fixed, knowing the last verdict (by relay, or empty).
  // The first epoch is 1.
  const Scenario& advance(std::span<const Finding> last = {});

  // Shows it this epoch's schedule, which is public.
  void see(const Schedule& schedule);

 private:
  struct Member {
    std::uint32_t relay = 0;
    SiteIndex town = 0;
    std::int32_t squad = 0;
    bool lies = false;
    Waiting waiting = Waiting::kElsewhere;
  };

  void choose_victims(bool denial);
  SiteIndex outpost_of(SiteIndex town) const;
  std::vector<bool> sites_near_its_towns() const;
  void renew_the_honest();
  void open();
  void rehearse(const Member& member);
  void proceed(const Member& member);
  void begin(const Member& member);
  void darken();
  void settle(const Member& member);
  SiteIndex step_from(SiteIndex from, SiteIndex toward) const;
  void take_first_step(const Member& member);
  Placement host_at(SiteIndex site);
  void hide(std::uint32_t relay, SiteIndex town, Waiting waited);
  void retry(std::span<const Finding> last);
  Placement claimed_as(Placement machine, bool lies);

  Scenario scenario_;
  Choices choices_;
  Dice dice_;
  std::vector<double> crowd_;  // By site: the honest relays at the start.
  Hideouts hideouts_;
  std::vector<Member> members_;
  Start start_;
  std::uint32_t ageing_epochs_ = 0;
  Epoch first_scored_{1};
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
  std::optional<double> after_ = choices_.if_set("after");
  double pace_ = choices_.number("pace", "1");
  bool peered_ = choices_.number("peered", "0") > 0;
  double luck_ = choices_.if_set("luck").value_or(0);
  bool padded_ = choices_.number("padded", "0") > 0;
  double creep_ms_ = choices_.if_set("creep").value_or(0);
  std::optional<double> shed_from_ = choices_.if_set("shed");
  double forge_ = choices_.number("forge", "1");
  double feint_ms_ = choices_.number("feint", "0");
  double aside_km_ = choices_.number("aside", "0");
  double truant_ = choices_.number("truant", "0");
  double stall_ms_ = choices_.if_set("stall").value_or(0);
  std::optional<double> step_km_ = choices_.if_set("step");
  double dark_ = choices_.if_set("dark").value_or(0);
  double dark_after_ = choices_.if_set("dark-after").value_or(0);
  double dark_for_ = choices_.if_set("dark-for").value_or(3);
};

inline Scenario first_scenario(const Case& which) { return Plot(which).advance(); }

}  // namespace driftway
