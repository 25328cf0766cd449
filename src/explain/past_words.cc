#include "explain/past_words.h"

#include <fmt/format.h>

#include "audit/quantile.h"

namespace driftway {
namespace {

std::string move_of(const Account& account) {
  std::size_t kept = 0;
  std::size_t slower = 0;
  std::vector<Microseconds> added;
  for (const Testimony& each : account.testimonies) {
    if (!each.ballot.before || !each.heard.asked()) continue;
    ++kept;
    if (!each.ballot.slower) continue;
    ++slower;
    if (each.heard.answered()) added.push_back(each.heard.time() - *each.ballot.before);
  }
  const std::optional<Microseconds> median = scoring::quantile(std::move(added), 2);
  return fmt::format(
      "It seems to have moved: {} of the {} partners who also timed it in earlier epochs now find it slower{}.", slower,
      kept, median ? fmt::format(", typically by {} ms", std::chrono::round<Milliseconds>(*median).count()) : "");
}

}  // namespace

void tell_of_changes(const Account& account, Words& words) {
  if (!account.past || account.rivals.empty()) return;
  const Explanation::Past& past = *account.past;
  const bool verified = account.finding.status == Status::kVerified;
  if (past.moved) words.summary.push_back(move_of(account));
  if (past.moved && !verified) {
    words.advice.push_back(fmt::format(
        "If the machine has not moved, ask its provider what changed in its routes. It is trusted as before once its "
        "old times return. After {} unverified epochs it is judged afresh.",
        past.memory));
  }
  if (past.in_fault) {
    words.summary.emplace_back(
        "Its whole region is slow toward other countries, as after a cut cable. So its round trips abroad were set "
        "aside, and count neither for it nor against it.");
  }
  if (past.in_outage && account.obstacle == Explanation::Obstacle::kObjection) {
    words.summary.emplace_back(
        "Unusually many witnesses of its town are offline or filed no report. Meanwhile other towns have more say, so "
        "that an outage "
        "cannot hand a town to liars.");
  }
}

void tell_of_probation(const Account& account, Words& words) {
  if (account.witness) return;
  if (account.proving) {
    words.summary.push_back(
        fmt::format("It is not a witness for others. That takes being proved for {} epochs in a row, and it has {}.",
                    account.proving->probation, account.proving->streak));
  } else if (!account.past) {
    words.summary.emplace_back("It is not a witness for others. That takes being verified for some epochs in a row.");
  } else if (account.past->streak < account.past->probation) {
    words.summary.push_back(
        fmt::format("It is not a witness for others. That takes being verified for {} epochs in a row, and it has {}.",
                    account.past->probation, account.past->streak));
  } else {
    words.summary.emplace_back(
        "It is not a witness for others, though it has been verified for long enough. A town gains only a few in each "
        "epoch, and its first must have witnesses on all sides.");
  }
}

}  // namespace driftway
