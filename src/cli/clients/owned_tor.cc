#include "cli/clients/owned_tor.h"

#include <sodium.h>
#include <sys/wait.h>

#include <boost/algorithm/string.hpp>

#include "cli/common/telling.h"
#include "client/system/tor_exclusions.h"
#include "files/tor_key.h"

namespace driftway {
namespace {

using client::Hop;

constexpr Seconds kBetweenTriesToConnect{1};
constexpr Seconds kBetweenFirstCircuits{3};
constexpr Seconds kBetweenReports{10};
constexpr std::size_t kLongestUsersExclusionsBytes = 600'000;  // The longest list fits beside them in one command.
constexpr Seconds kGraceAfterExpiry{5};
constexpr Seconds kLongestTimer{600};  // It stands still while the machine sleeps, or waking up would kill.
constexpr Milliseconds kBetweenLooksAtChild{100};
constexpr const char* kEvents = "SETEVENTS CIRC CIRC_MINOR CONF_CHANGED NEWCONSENSUS NOTICE";
constexpr int kStatusAfterSignal = 128;  // Plus the signal, as in a shell.

// Tor saves a value that starts with a space as it is, and reads it back without the space. This one then starts with a
// quote that never ends, so Tor refuses the whole file. Only a bridge authority uses the option.
const client::TorSettings::value_type kSpoilerOfSavedFiles{
    "BridgePassword", R"( \"driftway-audit: SAVECONF wrote a list of relays here that would never expire. )"
                      "Put the old torrc back, or remove this line and every line that has the list, such as "
                      "ExitNodes and ExcludeExitNodes, and put the %include back"};

std::vector<std::string> parts_of(std::string_view text, std::string_view separators) {
  std::vector<std::string> parts;
  boost::split(parts, text, boost::is_any_of(separators));
  std::erase(parts, "");
  return parts;
}

// The routers at the hop, of a line of `circuit-status`: ID STATUS $FINGERPRINT~NICKNAME,... FLAGS
// A circuit of one hop only fetches Tor's directory, one for testing only reaches this Tor as a relay, and an internal
// one has no exit. `grows`: it is about to get another hop.
std::vector<std::string> routers_at(Hop hop, const std::string& circuit, bool grows = false) {
  const std::vector<std::string> words = parts_of(circuit, " ");
  if (words.size() < 3 || !words[2].starts_with('$')) return {};
  // What follows has a program's SOCKS name, which may be any text.
  const std::string flags = circuit.substr(0, circuit.find(" SOCKS_"));
  if (flags.contains("ONEHOP_TUNNEL") || flags.contains("PURPOSE=TESTING")) return {};
  const std::vector<std::string> path = parts_of(words[2], ",");
  if (hop == Hop::kEntry) return {path.front()};
  if (hop == Hop::kMiddle) return {path.begin() + 1, path.end() - (path.size() > 2 && !grows ? 1 : 0)};
  if (words[1] != "BUILT" || flags.contains("IS_INTERNAL")) return {};
  return {path.back()};
}

void check_exit_exclusions(TorControl& tor) {
  const std::string users = client::users_exit_exclusions(tor.option(client::kExcludedExits));
  if (users.size() > kLongestUsersExclusionsBytes) {
    throw Error("its {} has over {} bytes", client::kExcludedExits, kLongestUsersExclusionsBytes);
  }
  if (client::lets_an_exit_pass(users)) {
    throw Error("an `accept` in its {} would lead around the list. Remove that, and reload Tor",
                client::kExcludedExits);
  }
}

// The address of an onion service that does not exist, as rend-spec-v3 encodes one.
std::string unused_onion() {
  constexpr std::string_view kDigits = "abcdefghijklmnopqrstuvwxyz234567";
  constexpr int kBitsADigit = 5;
  std::array<std::uint8_t, crypto_core_ed25519_BYTES> point{};
  crypto_core_ed25519_random(point.data());
  const std::string key(text_of(point));
  const Bytes sum = tor_digest("sha3-256", bytes_of(".onion checksum" + key + '\3'));
  std::string name;
  std::uint32_t held = 0;
  for (int bits = 0; const char byte : key + std::string(text_of(sum).substr(0, 2)) + '\3') {
    held = held << 8 | static_cast<std::uint8_t>(byte);
    for (bits += 8; bits >= kBitsADigit; bits -= kBitsADigit)
      name += kDigits[(held >> (bits - kBitsADigit)) % kDigits.size()];
  }
  return name;
}

// For a stream that has a particular exit, Tor adds that to an unused circuit, whose last hop so becomes a middle. No
// option stops that, and a follower that hangs could not.
void check_names_no_exit(TorControl& tor) {
  const auto refuse = [](std::string_view line) {
    throw Error("with `{}`, Tor may take a middle from outside the list. Remove that line, and reload Tor", line);
  };
  if (boost::icontains(tor.option("MapAddress") + ",", ".exit,")) refuse("MapAddress ... .exit");
  if (!tor.option("TrackHostExits").empty()) refuse("TrackHostExits");
  if (tor.option("UseMicrodescriptors") == "0") refuse("UseMicrodescriptors 0");
  if (tor.option("FetchUselessDescriptors") == "1") refuse("FetchUselessDescriptors 1");
}

// A relay whose full descriptor Tor has is the exit for its own address. Tor keeps those that it once fetched.
void check_has_no_full_descriptor(TorControl& tor, const TorConsensus& consensus) {
  const auto has_it = [&](const TorRouter& router) { return tor.info("desc/id/" + router.fingerprint).has_value(); };
  if (std::ranges::any_of(consensus.routers, has_it)) {
    throw Error(
        "it has full descriptors, with which it may take a middle from outside the list. Use a Tor that is no relay. "
        "Stop it, delete `cached-descriptors*` in its data folder, and start it again");
  }
}

// HOST:PORT
bool is_onion(std::string_view target) { return boost::iends_with(target.substr(0, target.rfind(':')), ".onion"); }

}  // namespace

OwnedTor::OwnedTor(const ListOptions& options, std::string address, std::string own_user)
    : options_(options), hop_(options.torrc_hop()), address_(std::move(address)), own_user_(std::move(own_user)) {
  sigevent killing{};
  killing.sigev_notify = SIGEV_SIGNAL;
  killing.sigev_signo = SIGKILL;
  if (timer_create(CLOCK_MONOTONIC, &killing, &timer_) != 0) {
    throw Error("cannot set a timer for the list's expiry: {}", std::generic_category().message(errno));
  }
  tend({});
}

OwnedTor::~OwnedTor() {
  let_go();
  timer_delete(timer_);
}

template <typename Work>
void OwnedTor::guarded(Work work) {
  try {
    work();
  } catch (const std::runtime_error& failure) {
    if (std::exchange(last_failure_, failure.what()) != failure.what()) {
      tell("the Tor at --control {} gets no list: {}", address_, failure.what());
    }
    let_go();
    next_try_ = SystemClock().now().steady + kBetweenTriesToConnect;
  }
  set_timer();
}

void OwnedTor::tend(Milliseconds patience) {
  if (!tor_) std::this_thread::sleep_for(patience);
  guarded([&] {
    if (!tor_ && SystemClock().now().steady >= next_try_) take_over();
    if (!tor_) return;
    const std::string event = tor_->next_event(patience).value_or("");
    if (event == "NEWCONSENSUS") look();
    if (event == "CONF_CHANGED") {  // As at a reload, which has closed the hop.
      if (!view_ || view_->limits != TorLimits(*tor_, hop_)) look();
      enforce();
    }
    if (event.starts_with("NOTICE Renaming old configuration file")) {
      tell("a controller sent SAVECONF. Put the old torrc back, or Tor will refuse to start or reload");
    }
    if (event.starts_with("STREAM ")) on_stream(event);
    if (event.starts_with("CIRC")) on_circuit(event);
    start_first_circuit();
  });
}

void OwnedTor::lend(const RelayList& list) {
  // At each change of its exclusions Tor gives up its circuits, also those on which an onion service waits.
  const bool keeps_exits =
      list.routers == list_.routers && client::let_same_exits_pass(list.other_exits, list_.other_exits);
  std::string other_exits = keeps_exits ? list_.other_exits : list.other_exits;
  list_ = list;
  list_.other_exits = std::move(other_exits);
  guarded([&] {
    if (tor_) enforce();
  });
}

bool OwnedTor::has_list() const { return !list_.routers.empty() && SystemClock().now().wall <= list_.valid_until; }

void OwnedTor::take_over() {
  tor_.emplace(address_);
  closed_ = options_.closing_settings();
  const auto [option, nobody] = client::tor_settings(hop_).back();
  const std::string present = tor_->option(option);
  if (!present.contains(options_.mark())) {
    throw Error("it has not read {}. End its torrc with that %include, and reload it", options_.out.string());
  }
  if (hop_ == Hop::kExit) check_exit_exclusions(*tor_);
  if (hop_ == Hop::kMiddle) check_names_no_exit(*tor_);
  tor_->order("TAKEOWNERSHIP");
  is_owned_ = true;
  if (!present.contains(nobody)) undo_saving();
  if (hop_ != Hop::kExit && present != closed_.back().second) {
    tell("Tor's torrc has {} after the %include. Remove it, or Tor uses those relays while no follower runs", option);
  }
  tor_->order(kEvents);
  look();
  enforce();
  last_failure_.clear();
  tell("the Tor at {} now gets the list, and will exit if this process is killed", address_);
}

// Somebody has taken the spoiler out of a saved torrc, and left the list. The hop is closed without the mark, so that
// no list follows until the old torrc is back.
void OwnedTor::undo_saving() {
  closed_ = options_.unmarked_closing_settings();
  set_hop(closed_);
  tor_->attempt("SAVECONF");
  throw Error("SAVECONF would keep the list for good, so the hop is closed. Put the old torrc back, and reload Tor");
}

void OwnedTor::let_go() {
  list_ = {};
  try {
    if (std::exchange(is_owned_, false)) {
      if (hop_ == Hop::kExit && !closed_.empty()) hold_streams();
      set_hop(closed_);
      close_unlisted_circuits();
      tor_->order("DROPOWNERSHIP");
    }
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): Tor is gone, or exits at the next line.
  }
  tor_.reset();
  first_circuit_.clear();
  own_streams_.clear();  // The next Tor numbers its streams anew.
  passed_streams_.clear();
  if (view_) ++changes_;
  view_.reset();
}

// This closes the hop a second time, in case a controller or a reload replaces ExcludeExitNodes. It does not reach the
// streams that have already passed, and wait for a circuit.
void OwnedTor::hold_streams() {
  const bool has_passed_some =
      std::exchange(was_open_, false) || !own_user_.empty() || tor_->option(kHoldsStreams) != "1";
  set({{kHoldsStreams, "1"}});
  if (has_passed_some) order_strangers("CLOSESTREAM {} 1");
}

void OwnedTor::look() {
  view_ = TorView::of(*tor_, hop_);
  ++changes_;
  if (hop_ == Hop::kMiddle && view_) check_has_no_full_descriptor(*tor_, view_->consensus);
}

void OwnedTor::enforce() {
  const std::string present = tor_->option(closed_.back().first);
  if (present.contains(kMarkStart) && !present.contains(options_.mark())) {
    closed_.clear();  // The hop is no longer this follower's to close.
    throw Error("it has since read another fragment for that hop");
  }
  if (hop_ == Hop::kExit) check_exit_exclusions(*tor_);
  if (hop_ == Hop::kMiddle) check_names_no_exit(*tor_);
  if (!has_list()) list_ = {};
  const bool is_open = !list_.routers.empty();
  const bool is_behind = !own_user_.empty();
  client::TorSettings settings = is_open ? list_.settings : closed_;
  if (is_open || is_behind) {
    settings.back().second = (is_open ? settings.back().second : "0.0.0.0/0") + "," + options_.mark();
    if (hop_ == Hop::kExit) settings = {{client::kExcludedExits, list_.other_exits}, settings.back()};
  }
  const bool is_new = present != settings.back().second;
  if (is_open || is_behind) settings.push_back(kSpoilerOfSavedFiles);  // It stays, since other followers may need it.
  const bool holds_streams = hop_ == Hop::kExit && (is_behind || !is_open);
  if (hop_ == Hop::kExit) settings.emplace_back(kHoldsStreams, holds_streams ? "1" : "0");
  if (hop_ == Hop::kEntry && view_ && !view_->limits.dials_ipv6) settings.emplace_back("ClientUseIPv6", "0");
  // A conflux set that is half built when the list changes goes on to its old exit. But a relay needs conflux for
  // others, and only builds sets of its own as spare circuits. A spare's last hop, which may be any router, can also
  // become the third of four.
  predicts_circuits_ = hop_ == Hop::kEntry || (hop_ == Hop::kExit && !tor_->info("fingerprint"));
  if (!predicts_circuits_) settings.emplace_back("__DisablePredictedCircuits", "1");
  if (predicts_circuits_ && hop_ == Hop::kExit) settings.emplace_back("ConfluxEnabled", "0");

  if (is_open) set_timer();
  was_open_ |= is_open;
  tor_->order(fmt::format("{}{}", kEvents, holds_streams ? " STREAM" : ""));
  if (holds_streams && !is_open) hold_streams();
  set_hop(settings);
  if (is_new || !serves_only_follower()) close_unlisted_circuits();
  if (is_new && (is_open || is_behind) && tor_->info("status/enough-dir-info") == "0") make_tor_look_again();
  if (hop_ == Hop::kExit && !serves_only_follower()) order_strangers("ATTACHSTREAM {} 0", !is_open);
  if (!holds_streams) passed_streams_.clear();  // No event would say that they have closed.
}

// Tor remembers that it could build no path while the hop was closed, until its next consensus or reload. So it gets a
// reload that reads no file.
void OwnedTor::make_tor_look_again() {
  constexpr const char* kReadsFiles = "__ReloadTorrcOnSIGHUP";
  const bool reads_files = tor_->option(kReadsFiles) == "1";
  if (reads_files) set({{kReadsFiles, "0"}});
  tor_->order("SIGNAL RELOAD");
  if (reads_files) set({{kReadsFiles, "1"}});
}

void OwnedTor::set(const client::TorSettings& settings) {
  std::string command = "SETCONF";
  for (const auto& [option, value] : settings) command += fmt::format(" {}=\"{}\"", option, value);
  tor_->order(command);
}

// The user's own exclusions stay, and come first.
void OwnedTor::set_hop(client::TorSettings settings) {
  for (auto& [option, value] : settings) {
    if (option != client::kExcludedExits) continue;
    const std::string users = client::users_exit_exclusions(tor_->option(option));
    value = fmt::format("{}{}{}", users, users.empty() || value.empty() ? "" : ",", value);
  }
  set(settings);
}

bool OwnedTor::are_listed(const std::vector<std::string>& routers) const {
  return std::ranges::all_of(
      routers, [&](const std::string& name) { return list_.routers.contains(tor_fingerprint(name).value_or("")); });
}

bool OwnedTor::close_circuit(const std::string& circuit) {
  return tor_->attempt("CLOSECIRCUIT " + circuit.substr(0, circuit.find(' '))).has_value();
}

// Tor puts no new stream on them, but those that are open would go on. The follower's own are among them, since a SOCKS
// port without isolation lets other programs share those.
void OwnedTor::close_unlisted_circuits() {
  for (const std::string& circuit : parts_of(tor_->info("circuit-status").value_or(""), "\n")) {
    if (!are_listed(routers_at(hop_, circuit))) close_circuit(circuit);
  }
}

// CIRC or CIRC_MINOR, and then as in `circuit-status`. Tor may add a hop to a circuit that no stream has used, which it
// calls cannibalizing, and the last hop then becomes a middle. So the first circuit is not left lying about.
void OwnedTor::on_circuit(const std::string& event) {
  const std::string circuit = event.substr(event.find(' ') + 1);
  if (circuit.starts_with(first_circuit_ + " BUILT "))
    tor_->attempt(fmt::format("CLOSECIRCUIT {} IfUnused", first_circuit_));
  const std::string_view head = std::string_view(circuit).substr(0, circuit.find(" SOCKS_"));
  const bool grows = head.contains(" CANNIBALIZED ") && !head.contains(" PURPOSE=HS_CLIENT_REND");
  const std::vector<std::string> routers = routers_at(hop_, circuit, grows);
  if (serves_only_follower() || are_listed(routers) || !close_circuit(circuit)) return;
  if (const SteadyTime now = SystemClock().now().steady; now >= next_report_) {
    next_report_ = now + kBetweenReports;
    tell("closed a circuit that Tor or another controller built around the list, over {}", boost::join(routers, ", "));
  }
}

// The targets of the streams that have no circuit yet, by id. A line is: ID STATUS CIRCUIT TARGET
std::map<std::string, std::string> OwnedTor::waiting_streams() {
  std::map<std::string, std::string> waiting;
  for (const std::string& stream : parts_of(tor_->info("stream-status").value_or(""), "\n")) {
    const std::vector<std::string> words = parts_of(stream, " ");
    if (words.size() >= 4 && words[2] == "0") waiting.emplace(words[0], words[3]);
  }
  return waiting;
}

// For each of those that is another program's.
void OwnedTor::order_strangers(fmt::format_string<const std::string&> command, bool only_to_onions) {
  for (const auto& [id, target] : waiting_streams()) {
    if (own_streams_.contains(id) || (only_to_onions && !is_onion(target))) continue;
    if (tor_->attempt(fmt::format(command, id))) passed_streams_.insert(id);
  }
}

// STREAM ID STATUS CIRCUIT TARGET ...
void OwnedTor::on_stream(const std::string& event) {
  const std::vector<std::string> words = parts_of(event, " ");
  if (words.size() < 5) return;
  if (words[2] == "CLOSED") {
    own_streams_.erase(words[1]);
    passed_streams_.erase(words[1]);
  }
  if (words[2] != "CONTROLLER_WAIT") return;
  const bool is_own = !own_user_.empty() && event.contains(own_user_);
  if (is_own) own_streams_.insert(words[1]);
  const bool needs_no_exit = own_user_.empty() && is_onion(words[4]);
  if (!is_own && !has_list() && !needs_no_exit) return;
  // A later event may be stale. To attach a stream that has a circuit makes Tor start it over, with another such event.
  if (passed_streams_.insert(words[1]).second || waiting_streams().contains(words[1]))
    tor_->attempt(fmt::format("ATTACHSTREAM {} 0", words[1]));
}

// Without spare circuits Tor builds none by itself, but it ends its start and opens its onion services only after one.
void OwnedTor::start_first_circuit() {
  const SteadyTime now = SystemClock().now().steady;
  if (predicts_circuits_ || !has_list() || now < next_try_) return;
  next_try_ = now + kBetweenFirstCircuits;
  if (tor_->info("status/circuit-established") == "0" && tor_->info("status/enough-dir-info") == "1") {
    const std::string started = tor_->attempt("EXTENDCIRCUIT 0").value_or("");  // EXTENDED ID
    first_circuit_ = started.substr(started.find(' ') + 1);
    if (started.empty()) tor_->attempt("HSFETCH " + unused_onion());  // That needs no exit, and all may be closed.
  }
}

void OwnedTor::set_timer() {
  itimerspec timer{};
  if (tor_ && !list_.routers.empty()) {
    const auto left = std::chrono::ceil<Seconds>(list_.valid_until - SystemClock().now().wall);
    timer.it_value.tv_sec = (std::clamp(left, Seconds{}, kLongestTimer) + kGraceAfterExpiry).count();
  }
  timer_settime(timer_, 0, &timer, nullptr);
}

void become_killable(const EndingSignals& ending) {
  if (getpid() != 1) return;
  std::signal(SIGCHLD, SIG_DFL);
  const pid_t child = fork();
  if (child < 0) throw Error("cannot start the follower: {}", std::generic_category().message(errno));
  if (child == 0) return;
  int status = 0;
  while (waitpid(-1, &status, WNOHANG) != child) {
    if (const int signal = ending.await(kBetweenLooksAtChild); signal != 0) kill(child, signal);
  }
  std::_Exit(WIFEXITED(status) ? WEXITSTATUS(status) : kStatusAfterSignal + WTERMSIG(status));
}

}  // namespace driftway
