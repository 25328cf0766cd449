// The folders that a relaunch is made from, and which seats each can speak for.
//
// A folder speaks for a key only if it holds every vote that the key has cast. That cannot be proven from a folder, so
// anything that shows otherwise takes the key away from it: a quarantine, damage, or a sign that the key went on
// elsewhere. Such signs need no checking, since a false one can only make the relaunch refuse.
#pragma once

#include <functional>
#include <set>

#include "log/term.h"
#include "roster/directory.h"

namespace driftway {

struct OldFolder {  // Of a stopped node.
  std::string name;
  const Archive* store = nullptr;
  bool has_lost_commits = false;
  std::optional<std::set<PublicKey>> owners;  // The keys that have signed it, if that is known.
};

// What others than the folders show.
struct OutsideEvidence {
  struct FinalBlock {
    std::string shown_by;
    Epoch epoch;
    std::optional<Digest> hash;
  };

  std::vector<FinalBlock> final_blocks;
  std::map<PublicKey, Endpoint> running_keys;  // Their nodes have not stopped, so no folder has their last word.
};

struct SalvageOptions {
  const Directory* directory = nullptr;      // Today's.
  std::optional<Epoch> accept_loss_from;     // Goes on in spite of doubts, if they begin with this epoch.
  std::optional<Epoch> accept_loss_through;  // Likewise if others show final blocks, none of them after this epoch.
  // From the folders' newest committee, and their newest roster with that committee's relays.
  std::function<OutsideEvidence(const Term&, const std::vector<Entry>&)> survey = [](const auto&...) {
    return OutsideEvidence{};
  };
  std::function<void(const std::string&)> tell = [](const std::string& /*about_a_folder*/) {};
};

struct Survivor : OldFolder {
  Epoch epoch;               // The first that it has not sealed.
  std::set<PublicKey> keys;  // That it speaks for.
  std::set<PublicKey> keys_in_quarantine;
};

class Survivors {
 public:
  Survivors(std::span<const OldFolder> folders, SalvageOptions options);

  const std::vector<Survivor>& all() const { return all_; }
  std::vector<Epoch> epochs_to_try() const;  // Newest first: those whose state a folder should hold, and 0.
  std::vector<Epoch> earlier_epochs_to_search(Epoch stalled) const;  // For signs that a key has moved.

  // Reads folders until `read` returns true. One that turns out to be damaged is passed over, and speaks for nobody.
  // What is not genuine still throws Invalid, with the folder's name.
  bool any(const std::function<bool(const Survivor&)>& read);
  void each(const std::function<void(const Survivor&)>& read);

  // Takes `key` from the folders that did not see `epoch` open, and from those in that epoch that `lacks_it`.
  void note_signature(const PublicKey& key, Epoch epoch, const std::function<bool(const Survivor&)>& lacks_it = {});
  void note_roster(const Roster& roster);  // The newest: its last reports, and whom the directory has elsewhere.

  void take_keys(std::string_view cause, const std::function<std::vector<PublicKey>(const Survivor&)>& of);

  // Each records a doubt if a final block may be missing. `kept` is the stalled epoch's block, if there is one.
  void check_against_survey(const Term& term, const std::vector<Entry>& relays, Epoch stalled,
                            const std::optional<Digest>& kept);
  // Returns the number of seats heard from.
  std::size_t check_heard(const CommitteeKeys& committee, Epoch epoch, std::size_t roster_size);
  void check_none_is_past(Epoch stalled, std::uint32_t term_epochs);
  void doubt(std::string cause) { doubts_.push_back(std::move(cause)); }

  // Whether there is a doubt. Throws Error if so, unless the loss of the epochs from `first_in_doubt` is accepted.
  bool settle(Epoch first_in_doubt) const;

 private:
  void silence(Survivor& survivor, std::string_view cause) const;
  void take(Survivor& survivor, const PublicKey& key, std::string_view cause) const;

  std::vector<Survivor> all_;
  SalvageOptions options_;
  std::vector<std::string> doubts_;
  std::optional<Epoch> last_missing_;  // The newest epoch whose final block others show, and the folders lack.
};

}  // namespace driftway
