// Holds the released rules that nodes still run, with their own weights and as the log calls them. They share code with
// today's rule, so a mend of that could change them unseen. Release 0.5.0 gave these digests, which must never change.
#include <gtest/gtest.h>

#include "base/random.h"
#include "geo/places.h"
#include "log/rules.h"

namespace driftway::testing {
namespace released_rules_test {
namespace {

// Towns with slow lines, far liars and lost probes. Relays join, move, die, and leave the roster for a while.
class RoughWorld {
 public:
  RoughWorld() {
    for (int town = 0; town < 60; ++town) add_town(KeptStanding::of_founder());
  }

  // Returns the digest of all that the rules gave.
  std::string play(RuleVersion version, int epochs) {
    const Rules& rules = *book_.find(version);
    Writer given;
    for (; epochs > 0; --epochs) {
      epoch_ = epoch_ + 1;
      std::vector<Host*> present;
      std::vector<Auditee> auditees;
      for (Host& host : hosts_) {
        if (random_.below(40) == 0) continue;
        present.push_back(&host);
        auditees.push_back(host.auditee);
        auditees.back().is_unlisted = random_.below(100) == 0;
      }
      const Draw draw = rules.draw_schedule(parameters_, auditees, hash_of("beacon", epoch_));
      const Assessment result = rules.judge(parameters_, auditees, draw, times_of(draw.schedule, present), epoch_);
      EXPECT_TRUE(result.complete);
      EXPECT_GT(std::ranges::count(result.findings, Status::kVerified, &Finding::status), std::ssize(present) / 3);
      given.put_all(draw.schedule.partners, result.findings, result.vouched, result.standings);
      for (std::size_t relay = 0; relay < present.size(); ++relay)
        present[relay]->auditee.standing = result.standings[relay];
      change();
    }
    return to_hex(hash_bytes("rough world", given.take()));
  }

 private:
  struct Host {
    Auditee auditee;
    Position machine;
    Microseconds line;
    bool colludes = false;
    bool is_down = false;
  };

  const Place& any_place() { return places(Spacing::k480Km)[random_.below(100)]; }
  Host& any_host() { return hosts_[random_.below(hosts_.size())]; }

  void add_town(const KeptStanding& standing) {
    const Place& place = any_place();
    for (std::uint32_t left = 1 + random_.below(20); left > 0; --left) {
      const bool lies = random_.below(8) == 0;
      const Families families = random_.below(5) == 0 ? kIpv4 | kIpv6 : kIpv4;
      hosts_.push_back({{{place.country, place.position}, families, standing},
                        lies ? any_place().position : place.position,
                        Microseconds{random_.below(random_.below(6) == 0 ? 9000 : 1500)},
                        lies});
    }
  }

  void change() {
    add_town({});
    any_host().is_down = true;
    any_host().auditee.standing.moved = true;
    Host& mover = any_host();
    mover.machine = any_place().position;
  }

  Measurements times_of(const Schedule& schedule, std::span<Host* const> present) {
    Measurements times;
    for (std::uint32_t relay = 0; relay < present.size(); ++relay) {
      for (const RelayIndex partner : schedule.partners_of({relay}))
        times.push_back(time_of(*present[relay], *present[partner.value]));
    }
    return times;
  }

  RoundTrip time_of(const Host& from, const Host& to) {
    if (from.is_down) return {RoundTrip::kNotAsked};
    if (to.is_down || random_.below(40) == 0) return {RoundTrip::kNoAnswer};
    const Kilometres apart = from.colludes && to.colludes
                                 ? distance(from.auditee.claim.position, to.auditee.claim.position)
                                 : distance(from.machine, to.machine);
    const Microseconds fastest = parameters_.model.at(apart).fastest;
    return RoundTrip::of(fastest + fastest / 3 + from.line + to.line + Microseconds{random_.below(1000)});
  }

  const RuleBook book_ = RuleBook::released();
  const AuditParameters parameters_ = AuditParameters::built_in();
  Random random_{hash_of("world", 5), "all"};
  std::vector<Host> hosts_;
  Epoch epoch_;
};

TEST(ReleasedRules, GiveTheSameBytesFromALaunchOnVersion5) {
  EXPECT_EQ(RoughWorld().play({5}, 10), "053b65ec37171bf324ebc09bd701c1765d5bd5e454851ee3924233972b600636");
}

TEST(ReleasedRules, GiveTheSameBytesThroughTheSwitchFromVersion4) {
  RoughWorld world;
  EXPECT_EQ(world.play({4}, 5), "00710e843d832fcd4d67a57ced353728bbf8d2991fa592fe1850fec8bc9592d0");
  EXPECT_EQ(world.play({5}, 8), "d407453b09568cd97b3f559974ec63214183ada25cbc07b70d96246d4467b202");
}

}  // namespace
}  // namespace released_rules_test
}  // namespace driftway::testing
