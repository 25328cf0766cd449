// Step 6: real machines at a claim can carry far ones into their cohort, or outvote the town. The honest who are there
// still find those far ones slow. So a town's new, steady and moved relays are three groups, and witnesses who make a
// case against a part of a group put all of it in doubt.
#pragma once

#include "frozen/rule4/hearing.h"

namespace driftway::rule4 {

struct Objections {
  // What its town says of a relay.
  struct Doubt {
    bool doubted = false;      // Enough witnesses object to its group, and bad routes do not explain that.
    bool is_beside = false;    // Any group of its town is in doubt.
    bool is_accused = false;   // An objector finds this very relay slow.
    bool is_backed = false;    // One finds it quick.
    bool is_split = false;     // Many separate pairs of its town have broken.
    bool is_in_crowd = false;  // Too many who have arrived with it are slow, or only just pass.
  };

  CheckedVector<Doubt> doubts;   // By relay, as are the next two.
  std::vector<bool> barred;      // It proves nobody.
  std::vector<bool> may_escort;  // It is in doubt, or all of its cohort and of its country could collude.
  CheckedVector<std::vector<RelayIndex>> objectors;  // By town, as is the next.
  CheckedVector<std::vector<RelayIndex>> upheld;     // Those of them whose case holds.
};

Objections find_objections(const Hearing& hearing);

}  // namespace driftway::rule4
