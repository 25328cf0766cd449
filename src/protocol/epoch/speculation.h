// Does the slow part of sealing before there is a block. The reports and dealings are all in well before the close, so
// the block usually holds just what the pool does. The result is used only if the final block has the very same bytes,
// so a wrong one costs processor time and nothing else. Any relay can make it wrong, so a member does the work again
// for a proposed block while the votes travel. It then stops any judging of other reports that is still under way.
#pragma once

#include <future>

#include "protocol/common/local_state.h"
#include "protocol/epoch/cutoff.h"
#include "protocol/epoch/journal.h"
#include "protocol/peers/gossip.h"

namespace driftway {

// The result is computed once, by the first job that asks for it. A later job waits for that one.
template <typename Work>
auto when_asked(Work work) {
  return std::async(std::launch::deferred, std::move(work)).share();
}

struct Precomputed {
  std::shared_future<Judged> judgement;
  std::shared_future<EncryptedShares> summed_dealings;
  std::shared_future<Ruling> ruling;  // Only for a whole block.
};

class Speculation {
 public:
  Speculation(std::shared_ptr<const Context> context, const Roles& roles, const LocalState& local, Outbox& outbox,
              const Pool& pool, Journal& journal, const Cutoff& cutoff, const Bitmap& valid_dealings);

  void advance(const Gossip& gossip);
  void on_valid_proposal(const std::shared_ptr<const Block>& block);

  // When the judging that a proposal began should end, going by the last forecast. It is past if none is under way.
  SteadyTime judging_ends() const { return judging_ends_; }

  // `pooled` are the slots in which the block has the pool's part.
  Precomputed results_for(const std::shared_ptr<const Block>& block, const BySection<Bitmap>& pooled);

 private:
  void prepare(const std::shared_ptr<const Block>& block, const BySection<Bitmap>& pooled);
  struct Judging;
  std::shared_future<Judged> judge(std::shared_ptr<Judging>& place, std::function<Measurements(const Context&)> read);
  void judge_the_pool();
  void sum_the_pool();
  Body begin_body(Section section, const Bitmap& slots);
  template <typename Result>
  void start(const std::shared_future<Result>& work, std::function<void()> then = [] {});

  std::shared_ptr<const Context> context_;
  const Roles& roles_;
  const LocalState& local_;
  Outbox& outbox_;
  const Pool& pool_;
  Journal& journal_;
  const Cutoff& cutoff_;
  const Bitmap& valid_dealings_;
  std::vector<Milliseconds> leads_;  // How long before the close the remaining attempts are due, last first.
  std::size_t usual_reports_ = 0;
  std::size_t reports_seen_ = 0;
  SteadyTime last_report_at_;
  Bitmap reports_;  // What `from_pool_` rests on.
  Bitmap dealings_;
  Precomputed from_pool_;
  std::shared_ptr<Judging> forecast_;   // Null once it is done.
  JudgeAgain judge_again_;              // From the first forecast that was done.
  std::shared_ptr<const Block> block_;  // What `prepared_` rests on.
  Precomputed prepared_;
  std::shared_ptr<Judging> of_block_;  // Null if the forecast serves.
  int proposals_prepared_ = 0;
  Milliseconds forecast_took_{};
  SteadyTime judging_ends_;
  Lifetime lifetime_;
};

}  // namespace driftway
