#include "client/system/vouching.h"

#include <set>

#include "client/renewal.h"
#include "http/client/url_text.h"

namespace driftway::client {
namespace {

constexpr std::chrono::days kMostOverstay{1};  // Wrong clocks may date a seal after its term's last.

// The hosts whose word counts.
class Vouchers {
 public:
  explicit Vouchers(const Egress& egress) : egress_(egress) {}

  // `senders` gave the files that `node` was asked for.
  void add(const Url& node, std::span<const Sender> senders) {
    const std::string& host = senders.front().host;
    const bool is_own = egress_.way_to(node).proxy.url.empty() && names_loopback(node.with_secret());
    if (!is_own && (!is_authenticated(node) || std::ranges::count(hosts_, domain_of(host), domain_of) != 0)) return;
    for (const Sender& sender : senders) {
      if (sender.host != host || (!is_own && addresses_.contains(sender.address))) return;
    }
    for (const Sender& sender : senders) {
      if (!sender.address.empty()) addresses_.insert(sender.address);
    }
    hosts_.push_back(host);
    has_own_ = has_own_ || is_own;
  }

  bool has_own() const { return has_own_; }
  bool suffice() const { return has_own_ || hosts_.size() >= kLeastVouchingHosts; }
  const std::vector<std::string>& hosts() const { return hosts_; }

 private:
  // Only Tor proves an .onion name. Any other proxy hands it to a resolver, whose answer proves nothing.
  bool is_authenticated(const Url& node) const {
    return scheme_of(node.with_secret()) == "https" ||
           (egress_.way_to(node).proxy.is_socks() && names_onion(node.with_secret()));
  }

  const Egress& egress_;
  std::vector<std::string> hosts_;
  std::set<std::string> addresses_;
  bool has_own_ = false;
};

// Before any is asked: whether they would suffice if each answered by itself.
void check_may_vouch(std::span<const Url> nodes, const Egress& egress) {
  Vouchers named(egress);
  for (const Url& node : nodes) named.add(node, std::array{Sender{.host = host_of(node.with_secret())}});
  if (named.suffice()) return;
  throw Error(
      "the starting committee is over {} days old, so a stranger with its keys could forge every later one. Name your "
      "own node, on loopback and with no proxy, or at least {} nodes of different operators, at https URLs, or at "
      ".onion ones with Tor's SOCKS port as the proxy (found {})",
      kLongestTrust.count(), kLeastVouchingHosts, named.hosts().size());
}

// A mirror that missed a restart stops at a committee that the line left out: the successor of the base or of its
// orphan, or another record's.
bool was_passed_over(const Checkpoint& committee, const Trail& line) {
  const Epoch start = committee.term_start;
  const bool is_of_a_record = !committee.trail.restarts.empty() && committee.trail.restarts.back().first_epoch == start;
  return std::ranges::any_of(line.restarts, [&](const Skip& skip) {
    return skip.base < start && start < skip.first_epoch && (is_of_a_record || start <= skip.base + 2);
  });
}

// Whether the source has signed handovers to a committee that is not in `vouched`, or shows that its last one had left
// office before the date that it has there. Either takes a quorum's keys, so nobody can make that up against a true
// history whose keys are safe.
bool contradicts(const Source& source, Checkpoint followed, const Shown& vouched) {
  const Checkpoint& last = vouched.current;
  const auto is_rival = [&](const Checkpoint& committee) {
    return committee.term_start <= last.term_start && vouched.tenure_of(committee.committee_id()) == nullptr;
  };
  bool does = false;
  try {
    follow_to(followed, last.term_start + last.term_epochs, source,
              [&](const Checkpoint& left, const Statement& final) {
                does = does || is_rival(left) ||
                       (left.term_start == last.term_start && final.closed_at < last.in_office_at - kMostOverstay);
              });
  } catch (const Error&) {
    // As far as it has led. The last term has no handover yet.
    return does || (is_rival(followed) && !was_passed_over(followed, last.trail));
  }
  return does;
}

// The hosts that vouch may all be a forger's. But it did not choose the mirrors that the old file names, and one honest
// one among those is enough to expose it.
void check_against_old_mirrors(const Checkpoint& start, const Shown& vouched, Transport& transport) {
  Random random(system_entropy(), "renewal");
  bool is_contradicted = false;
  const auto ask = [&](const Source& source) {
    is_contradicted = contradicts(source, start, vouched);
    require(is_contradicted, "it shows no other history");
  };
  ask_in_turn(draw_mirrors(start.mirrors, random), transport,
              {.run = ask, .deadline = transport.deadline(), .has_fallback = [] { return true; }});
  if (!is_contradicted) return;
  throw Error(
      "a mirror that the old file names shows another signed history than these nodes do. So old keys have leaked, and "
      "one of the two is forged. Ask your own node, or get a checkpoint from whoever supplied this program");
}

}  // namespace

std::string_view domain_of(std::string_view host) {
  const std::size_t last_dot = host.rfind('.');
  const bool is_address = host.starts_with('[') || host.find_first_not_of("0123456789.") == host.npos;
  return is_address || last_dot == host.npos ? host : host.substr(host.substr(0, last_dot).rfind('.') + 1);
}

Renewal renewed(const Checkpoint& start, std::span<const Url> nodes, Transport& transport, const Egress& egress,
                WallTime now) {
  if (nodes.empty()) throw Error("no node is named");
  if (start.is_too_old(now)) check_may_vouch(nodes, egress);
  Vouchers vouchers(egress);
  std::vector<Shown> shown;
  Errands errands(transport);
  for (const Url& node : nodes) {
    ask_for_checkpoint(errands, node, start, shown, now, Need::kThisNode, [&](Shown answer) {
      if (!answer.failure.empty()) throw Error("{}", answer.failure);
      vouchers.add(node, answer.senders);
      shown.push_back(std::move(answer));
    });
    errands.finish();
  }
  Checkpoint first = agreed_by(shown);
  if (!start.is_too_old(now)) return {std::move(first)};
  if (!vouchers.suffice()) {
    throw Error(
        "{} different hosts must answer, and {} did{}{}. Nodes that redirect to one host, or share its domain or "
        "address, count "
        "once, and one that redirects only some files does not count",
        kLeastVouchingHosts, vouchers.hosts().size(), vouchers.hosts().empty() ? "" : ": ",
        fmt::join(vouchers.hosts(), " and "));
  }
  if (!vouchers.has_own()) check_against_old_mirrors(start, shown.front(), transport);
  return {std::move(first), vouchers.hosts()};
}

}  // namespace driftway::client
