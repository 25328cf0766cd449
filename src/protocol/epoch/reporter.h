#pragma once

#include "protocol/epoch/promises.h"

namespace driftway {

std::vector<ProbeTask> probe_tasks(const Context& context, const Roles& roles);

// Has the node's relays probe, and sees their reports, and those that clients hand in, on their way.
class Reporter {
 public:
  Reporter(const Context& context, const Roles& roles, Outbox& outbox, Peers& peers, Pool& pool, Journal& journal,
           Gossip& gossip, Publisher& publisher, const Cutoff& cutoff, const Promises& promises)
      : context_(context),
        roles_(roles),
        outbox_(outbox),
        peers_(peers),
        pool_(pool),
        journal_(journal),
        gossip_(gossip),
        publisher_(publisher),
        cutoff_(cutoff),
        promises_(promises) {}

  void on_results(const ProbeResults& results);
  void watch(RelayIndex relay);  // Its report has just entered the pool here.
  void advance(bool saw_the_epoch_begin);
  bool others_are_reporting() const;  // Honest relays are among them.

  void report_fates(const Bitmap& saved, const Bitmap& unknown = {});  // To the operator.

 private:
  // These two go by the wall clock as it now stands.
  SteadyTime reports_due() const;
  SteadyTime probing_ends() const;

  SteadyTime end_of_ample_window() const;  // That is planned now.
  bool has_every_report() const;
  bool clock_is_too_fast_to_plan_by() const;
  void sign(const ProbeResults& results);
  void plan(SteadyTime ends);
  void shorten_plan();
  ProbePlan plan_of(SteadyTime starts, SteadyTime ends) const;
  void hurry_if_the_clock_is_slow();
  void plan_again_if_the_clock_stepped();

  const Context& context_;
  const Roles& roles_;
  Outbox& outbox_;
  Peers& peers_;
  Pool& pool_;
  Journal& journal_;
  Gossip& gossip_;
  Publisher& publisher_;
  const Cutoff& cutoff_;
  const Promises& promises_;
  struct Window {
    SteadyTime starts;
    SteadyTime ends;
    Milliseconds overtime{};
  };
  std::optional<Window> planned_;
  std::optional<ProbeResults> meagre_;  // To fall back on, if there is no time for the second window.
  std::multimap<SteadyTime, Part> unreleased_;
  Bitmap signed_;
  Bitmap watched_;   // Released since the last check on progress.
  Bitmap checking_;  // Released before it.
  SteadyTime check_at_;
  std::optional<SteadyTime> hurried_at_;  // By the others' reports.
};

}  // namespace driftway
