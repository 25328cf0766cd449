#pragma once

#include <algorithm>

#include "log/context.h"

namespace driftway {

// Every wait in a node. They bear on speed only, never on what is decided. The hourly values shrink with a short epoch.
struct Timeouts {
  explicit Timeouts(Milliseconds epoch_length) : epoch(epoch_length) {}

  Milliseconds epoch;
  Milliseconds before_probing = share(40, Seconds{30});  // For partners to open the epoch too.
  Milliseconds report_release = share(8, Seconds{150});  // Reports leave at random times in this, after the probing.
  // From the last of them to the close. Clocks are no better in a short epoch.
  Milliseconds report_slack = std::max(share(8, Seconds{150}), share(3, Seconds{5}));
  Milliseconds ample_probing = share(3, Seconds{300});  // Enough for a node of some hundred relays.
  Milliseconds probing_ends_before_close = report_release + report_slack;
  Milliseconds earliest_list = report_release / 8;   // Before the close, however fast a member's clock is.
  Milliseconds grace = probing_ends_before_close;    // How much longer than planned an epoch may stay open.
  Milliseconds clock_doubt = share(4, Seconds{60});  // Half of the time in which an overdue epoch must be sealed.
  Milliseconds announce = share(400, Seconds{1}, Milliseconds{40});
  Milliseconds announce_after_close = std::min(announce, Milliseconds{500});
  Milliseconds join_turn = 15 * announce;                   // For a request to reach every node.
  Milliseconds request = share(8, Seconds{2}, Seconds{1});  // Then another peer is asked.
  Milliseconds hedge{300};                                  // A long round trip. Then another peer is asked as well.
  Milliseconds collected_round = 2 * hedge;  // What a round through collectors takes, with the direct ones after it.
  Milliseconds pushed_lists = request / 3;   // From a member's own list, until it asks for those of linked seats.
  Milliseconds report_progress = share(30, Seconds{10}, Milliseconds{300});
  Milliseconds settle = share(8, Seconds{5});  // A member that has just arrived gathers reports before it lists them.
  Milliseconds heartbeat = share(8, Seconds{25}, Seconds{1});
  Milliseconds silence = std::max<Milliseconds>(5 * heartbeat / 2, Seconds{8});  // Then a link is taken for dead.
  Milliseconds linger = share(6, Seconds{60}, Seconds{1});  // An old link stays, for its far end to catch up over.
  Milliseconds longest_redial = share(8, Seconds{10}, Seconds{1});
  Milliseconds longest_refusal =
      share(6, Seconds{600}, Seconds{1});  // Before a node that has no room is dialled again,
  Milliseconds longest_needed_refusal = std::min<Milliseconds>(longest_refusal, Seconds{45});  // unless it is needed.
  Milliseconds first_view = share(4, Seconds{4}, Seconds{1});
  // To which slow disks or lines can lengthen one. A short outage can too, and the log must go on two minutes after it.
  Milliseconds longest_slow_view = share(8, Seconds{100});
  Milliseconds leaders_patience = first_view / 4;  // For fuller lists, or for the votes that finalize an earlier view.
  Milliseconds overdue = 2 * first_view;           // From the close. Then members that lack links ask for go-betweens.
  // From this before the close until then, a node that is level checks nothing slow that anybody can offer.
  Milliseconds quiet_before_close = std::min<Milliseconds>(report_slack, Seconds{20});
  Milliseconds long_overdue{60'000};
  Milliseconds before_the_bulk =
      share(200, Milliseconds{250});                        // From serving a table to storing the rest of its epoch.
  Milliseconds before_next_epoch = share(100, Seconds{1});  // Left to passing the seal on, while peers lack it.

  // For a view with a proposal. It grows, so that it comes to exceed any network's delay.
  Milliseconds view_timeout(View view) const {
    return std::min<Milliseconds>(first_view * (2 + view.value / 2) / 2, Seconds{60 + view.value / 16});
  }

  // What a peer is granted for so many bytes: their time on a line of 0.5 Mbit/s.
  static Milliseconds earned_by(std::size_t bytes) { return Milliseconds(bytes / 64); }
  // Their time at 10 Mbit/s, before which no answer is called late.
  static Milliseconds usual_for(std::size_t bytes) { return Milliseconds(bytes / 1250); }

  // Before a view begins. It doubles with every 1,024 views, so that an epoch never reaches kMostViews, and it stays
  // under 0.2% of the time that the epoch has been undecided.
  static Milliseconds pause_before(View view) { return Seconds{(1 << std::min(view.value / 1024, 24U)) - 1}; }

 private:
  Milliseconds share(int divisor, Milliseconds most, Milliseconds least = {}) const {
    return std::clamp(epoch / divisor, least, most);
  }
};

}  // namespace driftway
