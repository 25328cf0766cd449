// What each of a node's counters counts. tests/layout holds this list to the names in the source.
#pragma once

#include <array>
#include <string_view>

namespace driftway {

struct CounterHelp {
  std::string_view name;
  std::string_view help;
};

inline constexpr auto kCounterHelp = std::to_array<CounterHelp>({
    {"bare_pledges", "Pledges that this node sent after a close, since the reports carried too few."},
    {"blocks_drafted", "Quorums of lists that this node has counted when it led a view."},
    {"blocks_dropped", "Blocks that this node let go of while it voted on an epoch."},
    {"blocks_judged", "Blocks whose verdict this node has computed."},
    {"catalogues_fetched", "Catalogues of roster changes that this node fetched from members with another directory."},
    {"directory_errors", "Times that the directory could not be read, so that the last good one was kept."},
    {"due_changes_fetched", "Roster changes that this node lacked when it led a view, and got from other members."},
    {"epochs_dropped", "Old epochs that were removed from the store."},
    {"epochs_repaired", "Old epochs that this node is to keep, and has fetched from others."},
    {"epochs_sealed", "Epochs that were sealed while this node took part."},
    {"epochs_with_go_betweens", "Epochs in which this node needed other nodes to carry its messages to members."},
    {"forecasts_made", "Verdicts that were computed before the close, from the reports held by then."},
    {"forecasts_used", "Forecasts that had just the reports of the block."},
    {"forgotten_signatures", "Signatures of this node's keys that its store has no record of."},
    {"guests_turned_away", "Links from nodes with no place here that were closed for want of room."},
    {"http_bytes_sent", "Bytes that the HTTP listeners have sent."},
    {"http_connections_refused", "HTTP connections that were over a limit."},
    {"http_requests", "HTTP requests received."},
    {"http_requests_capped", "HTTP requests that were sent elsewhere, to keep within http_gb_a_month."},
    {"http_requests_deferred", "HTTP requests that were told to come back, since the line was busy."},
    {"http_requests_malformed", "HTTP requests that could not be parsed."},
    {"invalid_blocks", "Proposed blocks that failed their checks."},
    {"invalid_dealings", "Dealings for the beacon that failed their checks."},
    {"invalid_messages", "Messages from peers that failed their checks."},
    {"invalid_submissions", "Reports posted over HTTP that failed their checks."},
    {"link_bytes_received", "Bytes read from links to other nodes."},
    {"link_bytes_sent", "Bytes written to links to other nodes."},
    {"link_messages_oversized", "Links that were closed for a message over the size limit."},
    {"links_overflowed", "Links that were closed because too much was queued for them."},
    {"links_refused", "Connections from other nodes that were over a limit."},
    {"links_stalled", "Links that were closed because a message took too long."},
    {"own_reports_refused", "Reports of this node's relays that missed their epoch's block."},
    {"own_reports_saved", "Reports of this node's relays that are in a final block."},
    {"peer_received_bytes", "Bytes of messages that the protocol has taken from peers."},
    {"peer_sent_bytes", "Bytes of messages that the protocol has queued for peers."},
    {"pieces_fetched", "Pieces of blocks that were fetched from peers."},
    {"places_turned_away", "Links from nodes with a place here that were closed for want of room."},
    {"probe_answers_sent", "Answers to partners' probes."},
    {"probe_bursts_skipped", "Bursts of probes that could not be sent in their time."},
    {"probe_clock_steps", "Steps of the clock that the prober has noticed."},
    {"probe_dropped_forged", "Probe packets that failed authentication."},
    {"probe_dropped_malformed", "Packets at a probe port that were not probes."},
    {"probe_dropped_over_allowance", "Probes from partners that had asked too often."},
    {"probe_dropped_overflow", "Packets that were lost because a probe socket was full."},
    {"probe_dropped_replayed", "Probe packets that came twice, or too late."},
    {"probe_dropped_stranger", "Probe packets of another epoch, or from a relay that is no partner."},
    {"probe_packets_unstamped", "Packets at a probe port that the kernel gave no time of arrival."},
    {"probe_priority_denied", "1 if the system denied the probe thread real-time priority."},
    {"probe_questions_answered", "Probes of this node's relays that got an answer."},
    {"probe_questions_sent", "Probes that this node's relays have sent."},
    {"probe_questions_unanswered", "Probes of this node's relays that got no answer."},
    {"probe_questions_voided", "Probes that do not count, since the clock stepped or the window ended."},
    {"probe_sends_failed", "Probe packets that the system would not send."},
    {"probe_slowdowns", "Epochs in which the node asked more slowly, since its answers waited in a queue."},
    {"probe_stalls", "Times that the prober was held up, as by a paused or busy machine."},
    {"probe_windows_repeated", "Times that an epoch's probing was begun again."},
    {"reports_sent_straight_to_members",
     "Times that reports went straight to members, since gossip showed no progress."},
    {"requests_over_allowance", "Requests from peers that had used up their allowance."},
    {"restarts", "Restarts of the network that this node has followed."},
    {"rule_failures", "Times that the scoring rule failed on a block."},
    {"steps", "Events that the protocol has handled."},
    {"store_commits", "Transactions written to the store."},
    {"tables_taken_from_peers", "Sealed tables that this node served on a peer's push."},
    {"unfair_blocks", "Proposed blocks that this node found to leave out a ticket."},
    {"views_timed_out", "Votes of this node to pass over a leader."},
});

}  // namespace driftway
