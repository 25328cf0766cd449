#include "watch/message.h"

#include <fmt/format.h>

#include <set>
#include <span>

#include "files/csv_writer.h"

namespace driftway::watch {
namespace {

std::string relays_counted(std::size_t count) { return fmt::format("{} relay{}", count, count == 1 ? "" : "s"); }

// "20 relays of fra-3 lost verification". Empty if none did.
std::string headline(const std::vector<Change>& changes, std::string_view event) {
  std::size_t count = 0;
  std::set<std::string_view> machines;
  std::set<std::string_view> reasons;
  for (const Change& change : changes) {
    if (change.event != event) continue;
    ++count;
    machines.insert(change.machine);
    reasons.insert(change.reason);
  }
  if (count == 0) return "";
  const bool has_one_machine = machines.size() == 1 && !machines.begin()->empty();
  return fmt::format("{}{} {} verification{}", relays_counted(count),
                     has_one_machine ? fmt::format(" of {}", *machines.begin()) : "", event,
                     event == kLost && reasons.size() == 1 ? fmt::format(" ({})", *reasons.begin()) : "");
}

struct Paragraph {
  const Change* earliest;
  std::vector<std::string_view> ids;
};

// One for each machine, reason and epoch, in the order of the changes, which is that of time.
std::vector<Paragraph> paragraphs_of(const std::vector<Change>& changes) {
  std::vector<Paragraph> paragraphs;
  std::map<std::tuple<std::string_view, std::string_view, std::uint32_t>, std::size_t> places;
  for (const Change& change : changes) {
    const auto [place, is_new] = places.try_emplace({change.machine, change.reason, change.epoch}, paragraphs.size());
    if (is_new) paragraphs.push_back({&change, {}});
    paragraphs[place->second].ids.push_back(change.id);
  }
  return paragraphs;
}

std::string plain_subject(const Message& message) {
  if (message.event == kNoVerdict) return "No fresh verdict can be had";
  if (message.event == kVerdictAgain) return "Fresh verdicts are back";
  if (message.event == kNotOffered) return "Verified relays are not offered to clients";
  if (message.event == kForgot) return "driftway-audit watch has lost its record";
  if (message.event == kTest) return "A test of driftway-audit watch";
  const std::string lost = headline(message.relays, kLost);
  const std::string regained = headline(message.relays, kRegained);
  return lost + (lost.empty() || regained.empty() ? "" : ", and ") + regained;
}

}  // namespace

// Under its own id, a receiver that remembers ids would take it for a repeat.
Message Message::shortened() const {
  Message message = *this;
  message.id += "-short";
  message.note = "The whole message was refused. It is in watch's output.";
  message.is_short = true;
  return message;
}

std::string Message::subject() const { return (is_late ? "Late: " : "") + plain_subject(*this); }

std::string Message::text() const {
  std::string text = subject() + "\n";
  if (is_late) text += fmt::format("\nThis is from {}. Later messages came before it, and may outdate it.\n", time);
  if (!note.empty()) text += "\n" + note + "\n";
  if (overtaken > 0)
    text += fmt::format("\nEarlier messages that were refused, and are in watch's output: {}.\n", overtaken);
  if (is_short) return text;
  std::size_t named = 0;
  for (const auto& [first, ids] : paragraphs_of(relays)) {
    const std::size_t shown = std::min(ids.size(), kMostIdsInText - named);
    if (shown == 0) break;
    named += shown;
    const std::string finding = first->status + (first->reason == first->status ? "" : " (" + first->reason + ")");
    const std::string when = first->reason == kMissed
                                 ? fmt::format("{} epoch {}", first->event == kLost ? "up to" : "from", first->epoch)
                                 : fmt::format("from epoch {}, which closed at {}", first->epoch, first->time);
    text += fmt::format("\n{}{}{}: {} {}\n  {:?}\n", first->machine, first->machine.empty() ? "" : ", ",
                        relays_counted(ids.size()), finding, when, fmt::join(std::span(ids).first(shown), ", "));
  }
  if (named < relays.size()) text += fmt::format("\nThe message's JSON names {} more.\n", relays.size() - named);
  if (event == kLost) text += "\nFor the evidence, run: driftway-audit explain RELAY --epoch N --checkpoint FILE\n";
  return text;
}

std::string Message::json() const {
  nlohmann::json fields = *this;
  if (is_short) fields["relays"].clear();
  fields["subject"] = subject();
  fields["text"] = text();
  return fields.dump() + "\n";
}

std::string Message::csv_header() { return "message,event,epoch,time,id,machine,status,reason\n"; }

std::string Message::csv() const {
  CsvWriter csv;
  if (relays.empty()) csv.row({id, event, std::to_string(epoch), time, "", "", "", note});
  for (const Change& each : relays) {
    csv.row({id, each.event, std::to_string(each.epoch), each.time, each.id, each.machine, each.status, each.reason});
  }
  return csv.take();
}

}  // namespace driftway::watch
