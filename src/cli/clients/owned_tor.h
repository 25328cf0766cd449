// A running Tor, to which a follower lends its list.
//
// No list can outlive its verdict there:
// - Tor's configuration files only ever close the hop. So whenever Tor starts or reloads, it has no list.
// - With each list comes a setting that Tor cannot read back. So if a controller saves both, Tor refuses the file.
// - A list gets into Tor's memory only over a connection that owns Tor, and Tor exits as soon as that closes.
// - While Tor has a list, a timer of the kernel's is set to kill this process, and so close that connection, just after
//   the expiry. Only a process that still runs can put it off.
//
// While exits have no list, Tor also holds every stream, so that no one option opens them. A follower that runs passes
// those to onion services.
//
// Tor's options keep each hop that Tor picks to the list. Any circuit that is still built around it, as by another
// controller, is closed and reported.
#pragma once

#include <ctime>

#include "cli/clients/listing.h"
#include "cli/clients/tor_control.h"
#include "cli/common/ending_signals.h"

namespace driftway {

class OwnedTor {
 public:
  // With `own_user`, this Tor is also the follower's proxy, which it uses under that name. Tor then holds each stream
  // until the follower lets it pass. While there is no list, Tor may use any exit, and only the follower's streams
  // pass.
  OwnedTor(const ListOptions& options, std::string address, std::string own_user);
  OwnedTor(const OwnedTor&) = delete;
  OwnedTor& operator=(const OwnedTor&) = delete;
  ~OwnedTor();  // Takes the list back, and leaves Tor running.

  // Waits for up to `patience`, and then does what Tor needs. It tells of failures, and connects again after them.
  void tend(Milliseconds patience);

  const TorView* view() const { return view_ ? &*view_ : nullptr; }  // Null without a Tor, or if that has no consensus.
  std::uint64_t changes() const { return changes_; }                 // Of that.

  void lend(const RelayList& list);  // Unless it was made with the view, the hop is closed.

 private:
  template <typename Work>
  void guarded(Work work);
  void take_over();
  [[noreturn]] void undo_saving();
  void let_go();
  void hold_streams();
  void look();
  void enforce();
  void make_tor_look_again();
  void set(const client::TorSettings& settings);
  void set_hop(client::TorSettings settings);
  bool are_listed(const std::vector<std::string>& routers) const;
  bool close_circuit(const std::string& circuit);
  void on_circuit(const std::string& event);
  void close_unlisted_circuits();
  std::map<std::string, std::string> waiting_streams();
  void order_strangers(fmt::format_string<const std::string&> command, bool only_to_onions = false);
  void on_stream(const std::string& event);
  void start_first_circuit();
  void set_timer();
  bool has_list() const;
  bool serves_only_follower() const { return !own_user_.empty() && list_.routers.empty(); }

  const ListOptions& options_;
  client::Hop hop_;
  std::string address_;
  std::string own_user_;
  timer_t timer_{};

  std::optional<TorControl> tor_;
  bool is_owned_ = false;
  client::TorSettings closed_;  // What Tor is left with.
  std::string last_failure_;
  SteadyTime next_try_;  // To connect, or to start a circuit.
  std::optional<TorView> view_;
  std::uint64_t changes_ = 0;
  RelayList list_;
  bool was_open_ = false;  // Since waiting streams were last closed. A reload sets the hold, and closes none.
  bool predicts_circuits_ = true;
  std::set<std::string> own_streams_;
  std::set<std::string> passed_streams_;
  std::string first_circuit_;  // Its id.
  SteadyTime next_report_;     // Of a circuit that was built around the list.
};

// The kernel spares the first process of a PID namespace the timer's signal. So there, this returns in a child, to
// which it passes signals on. Call it before any thread starts.
void become_killable(const EndingSignals& ending);

}  // namespace driftway
